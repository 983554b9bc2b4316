// Look-up of a block, a transaction or an account. The query is the URL fragment, so a result has a link.

import { AuthenticationError, fetchJSON } from "./api.js";
import {
  createBadge, createCode, createElement, createFields, createHeading, createNote, createSearchLink, createTable, getElement, setChildren,
} from "./elements.js";
import { abbreviateHash, escapeInvisible, formatAmount, formatCode, formatDateTime, formatNumber, formatProposer } from "./format.js";

let latestSearchNumber = 0;

export async function runSearch() {
  const searchNumber = ++latestSearchNumber;
  const panel = getElement("search-result");
  if (location.hash.length <= 1) {
    panel.hidden = true;
    return;
  }
  const result = await loadResult().catch((error) => error);
  if (searchNumber !== latestSearchNumber) return;
  const [title, ...content] = result instanceof Error ? ["Look-up failed", createElement("p", { class: "critical" }, result.message)] : result;
  setChildren("search-result", createHeading(title, createSearchLink("", "Close")), content);
  // The token form reports this error, and repeats the search.
  panel.hidden = result instanceof AuthenticationError;
  panel.scrollIntoView({ block: "nearest" });
}

async function loadResult() {
  const query = decodeURIComponent(location.hash.slice(1));
  getElement("query").value = query;
  const { block, transaction, account } = await fetchJSON("search", { query });
  return block ? describeBlock(block) : transaction ? describeTransaction(transaction) : describeAccount(account);
}

const createHashLink = (text) => (text ? createSearchLink(text, createCode(abbreviateHash(text))) : "–");

function createStatusBadge({ status, height }) {
  return createBadge(formatCode(status), status === "succeeded" ? "good" : height ? "critical" : "warning");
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
      Transactions: [formatNumber(block.transaction_count), block.transaction_count > transactions.length && `, of which the first ${transactions.length} follow`],
    }),
    transactions.length > 0 && createTable(transactions, [
      ["Index", (transaction) => transaction.index],
      ["ID", (transaction) => createHashLink(transaction.id)],
      ["Kind", (transaction) => transaction.kind],
      ["Result", createStatusBadge],
      ["Amount", ({ legs = [] }) => (legs.length > 1 ? `${legs.length} legs` : legs.map(formatAmount)), "numeric"],
    ]),
  ];
}

function describeTransaction(transaction) {
  const { id, height, legs } = transaction;
  return [
    "Transaction",
    createFields({
      ID: createCode(id),
      Result: [createStatusBadge(transaction), " ", transaction.message],
      Block: height && [createSearchLink(height, formatNumber(height)), `, index ${transaction.index}, ${formatDateTime(transaction.time_ms)}`],
      Kind: transaction.kind,
      Reference: transaction.reference && escapeInvisible(transaction.reference),
    }),
    legs && createTable(legs, [["From", (leg) => createHashLink(leg.from)], ["To", (leg) => createHashLink(leg.to)], ["Amount", formatAmount, "numeric"]]),
  ];
}

function describeAccount({ address, balances, asset_count: assetCount }) {
  return [
    "Account",
    createFields({ Address: createCode(address) }),
    createTable(balances ?? [], [
      ["Asset", (balance) => balance.asset], ["At height", (balance) => formatNumber(balance.height)], ["Balance", formatAmount, "numeric"],
    ]),
    assetCount > balances?.length && createNote(`These are the first ${balances.length} of ${assetCount} assets. “nerova balance” reads the others.`),
  ];
}
