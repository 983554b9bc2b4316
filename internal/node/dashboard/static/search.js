// Look-up of a block, a transaction or an account. The query is the URL fragment, so a result has a link.

import { fetchCompatibleJSON } from "./api.js";
import {
  createBadge, createCode, createElement, createExactText, createFields, createHeading, createNote, createSearchLink, createTable, getElement, setChildren,
} from "./elements.js";
import { abbreviateHash, formatAmount, formatCode, formatDateTime, formatNumber, formatProposer } from "./format.js";
import { describeTimeline } from "./timeline.js";

const REFRESH_INTERVAL_MS = 2000;
const STALE_DELAY_MS = 2000;

let latestSearchNumber = 0;

// Unlike decodeURIComponent, this accepts a malformed escape sequence.
const getQuery = () => new URLSearchParams(`query=${location.hash.slice(1)}`).get("query");

/** Removes the result, and discards the responses that are still outstanding. */
export function clearSearch() {
  latestSearchNumber++;
  setChildren("search-result");
  getElement("search-result").hidden = true;
}

export async function runSearch() {
  clearSearch();
  if (location.hash.length <= 1) return;
  getElement("query").value = getQuery();
  renderResult(["Looking up…"]);
  await refreshResult(latestSearchNumber);
  getElement("search-result").scrollIntoView({ block: "nearest" });
}

/** Repeats the request until its answer can no longer change. */
async function refreshResult(searchNumber, previous) {
  const isLatest = () => searchNumber === latestSearchNumber;
  if (!isLatest()) return;
  const markStale = () => previous && isLatest() && renderResult(previous, createBadge("may be out of date", "warning"));
  if (document.hidden && previous) {
    markStale();
    document.addEventListener("visibilitychange", () => refreshResult(searchNumber, previous), { once: true });
    return;
  }
  const staleTimer = setTimeout(markStale, STALE_DELAY_MS);
  const { description, isFinal } = await loadResult().catch((error) => (
    { description: ["Look-up failed", createElement("p", { class: "critical" }, error.message), createNote("The look-up is repeated every 2 s.")] }));
  clearTimeout(staleTimer);
  if (!isLatest()) return;
  renderResult(description);
  if (!isFinal) setTimeout(refreshResult, REFRESH_INTERVAL_MS, searchNumber, description);
}

function renderResult([title, ...content], badge) {
  setChildren("search-result", createHeading([title, " ", badge], createSearchLink("", "Close")), content);
  getElement("search-result").hidden = false;
}

async function loadResult() {
  const { block, transaction, account } = await fetchCompatibleJSON("search", { query: getQuery() });
  return {
    description: block ? describeBlock(block) : transaction ? describeTransaction(transaction) : describeAccount(account),
    isFinal: Boolean(block ?? transaction?.height),
  };
}

const createHashLink = (text) => (text ? createSearchLink(text, createCode(abbreviateHash(text))) : "–");

const createAddressLink = (address) => createSearchLink(address, createCode(address));

const describeSigners = ({ threshold, keys }) =>
  (keys ? [`${threshold} of these keys:`, keys.map((key) => createElement("p", {}, createCode(key)))] : "the account’s original key");

const describeRestrictions = ({ is_frozen: isFrozen, is_paused: isPaused }) =>
  (isFrozen || isPaused ? [isFrozen && createBadge("balance frozen", "critical"), " ", isPaused && createBadge("asset paused", "critical")] : "none");

function createStatusBadge({ status, height }) {
  if (status === "key_consumed") return createBadge("key consumed by an earlier payment", "accent");
  return createBadge(formatCode(status), status === "succeeded" ? "good" : height ? "critical" : "warning");
}

function summarizeLegs({ status, legs }) {
  if (!legs) return "";
  return status !== "succeeded" ? "none" : legs.length > 1 ? `${legs.length} legs` : formatAmount(legs[0]);
}

function describePage({ height, first_index: firstIndex, page_size: pageSize, transaction_count: count }) {
  const endIndex = Math.min(firstIndex + pageSize, count);
  return endIndex - firstIndex < count && [
    `, of which indexes ${firstIndex} to ${endIndex - 1} follow. `,
    firstIndex > 0 && [createSearchLink(`${height}:${Math.max(firstIndex - pageSize, 0)}`, "Previous"), " "],
    endIndex < count && createSearchLink(`${height}:${endIndex}`, "Next"),
  ];
}

function describeBlock(block) {
  const transactions = block.transactions ?? [];
  return [
    `Block ${formatNumber(block.height)}`,
    createFields({
      Hash: createCode(block.hash),
      "State root": createCode(block.state_root),
      Time: formatDateTime(block.time_ms),
      Proposer: formatProposer(block),
      Certificate: `${block.signature_count} signatures in round ${block.round}, protocol version ${block.protocol_version}`,
      Transactions: [formatNumber(block.transaction_count), describePage(block)],
    }),
    block.first_index === 0 && describeTimeline(block.timeline, block.timeline_error),
    transactions.length > 0 && createHeading("Transactions"),
    transactions.length > 0 && createTable(transactions, [
      ["Index", (transaction) => transaction.index],
      ["ID", (transaction) => createHashLink(transaction.id)],
      ["Kind", (transaction) => transaction.kind],
      ["Result", createStatusBadge],
      ["Amount", summarizeLegs, "numeric"],
    ]),
  ];
}

function describeTransaction(transaction) {
  const { id, height, legs, hold } = transaction;
  return [
    "Transaction",
    createFields({
      ID: createCode(id),
      Result: [createStatusBadge(transaction), " ", transaction.message],
      Block: height && [createSearchLink(height, formatNumber(height)), `, index ${transaction.index}, ${formatDateTime(transaction.time_ms)}`],
      Kind: transaction.kind,
      Account: transaction.account && createAddressLink(transaction.account),
      Asset: transaction.restriction?.asset,
      Holder: transaction.restriction?.holder && createAddressLink(transaction.restriction.holder),
      [transaction.status === "succeeded" ? "New signers" : "Requested signers"]: transaction.new_signers && describeSigners(transaction.new_signers),
      [transaction.status === "succeeded" ? "Hold" : "Requested hold"]: hold && formatAmount(hold),
      Payer: hold && createAddressLink(hold.payer),
      Payee: hold && createAddressLink(hold.payee),
      Resolver: hold?.resolver && createAddressLink(hold.resolver),
      Deadline: hold && formatDateTime(hold.deadline_ms),
      "Hash lock": hold?.hash_lock && createCode(hold.hash_lock),
      Preimage: transaction.preimage && createCode(transaction.preimage),
      "Returns payment ID": transaction.original_payment_id && createExactText(transaction.original_payment_id),
      Reason: transaction.reason && createExactText(transaction.reason),
      Reference: transaction.reference && createExactText(transaction.reference),
      "Payment ID": transaction.payment_id && createExactText(transaction.payment_id),
      "Idempotency key": transaction.idempotency_key && createCode(transaction.idempotency_key),
    }),
    legs && createTable(legs, [
      ["From", (leg) => createHashLink(leg.from)],
      ["To", (leg) => createHashLink(leg.to)],
      ["Amount", (leg) => (transaction.status === "succeeded" ? formatAmount(leg) : `none (requested ${formatAmount(leg)})`), "numeric"],
    ]),
  ];
}

function describeAccount({ address, balances, signers, asset_count: assetCount }) {
  return [
    "Account",
    createFields({ Address: createCode(address), Signers: describeSigners(signers) }),
    createTable(balances ?? [], [
      ["Asset", (balance) => balance.asset], ["Restrictions", describeRestrictions],
      ["At height", (balance) => formatNumber(balance.height)], ["Balance", formatAmount, "numeric"],
      ...(balances?.some(({ held }) => held) ? [["Held in addition", ({ held }) => (held ? formatAmount(held) : "–"), "numeric"]] : []),
    ]),
    assetCount > balances?.length && createNote(`These are the first ${balances.length} of ${assetCount} assets. “nerova balance” reads the others.`),
  ];
}
