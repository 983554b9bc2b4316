// Pages of an account's transactions.
import { decodeBase64, type NodeConnection } from "./api.js";
import { decodeTransaction, type DecodedTransaction } from "./decoding.js";
import { ApiError, requireValid } from "./errors.js";
import { findHold } from "./hold-formats.js";
import { deriveKeyOfId } from "./idempotency.js";
import type { NodePool } from "./nodes.js";
import { isPayment, type AssetAmount, type Operation } from "./operations.js";
import { verifyReceiptMessage, type Receipt } from "./receipt.js";
import type { Details } from "./record-details.js";

const MAX_PAGE_SIZE = 1000;

/** A block's height and a transaction's index in that block. */
export interface Position {
  height: bigint;
  index: number;
}

export interface StatementQuery {
  address: string;
  /** By default the start of the chain. */
  from?: Position;
  /** By default the latest height. */
  toHeight?: bigint;
  /** 100 by default. A node returns at most 1,000 entries. */
  pageSize?: number;
  /** Selects the entries with exactly this reference. */
  reference?: string;
  /** Selects the entries with this ID in any letter case, except those of release 4. */
  paymentId?: string;
}

/** A mint has no `from`, and a burn has no `to`. */
export interface Leg extends AssetAmount {
  from?: string;
  to?: string;
}

export interface StatementEntry {
  transaction: Uint8Array;
  receipt: Receipt;
  /** What the transaction requested, whatever its result. */
  operation: Operation;
  /** Empty unless the transaction succeeded. */
  movedLegs: Leg[];
}

export interface StatementPage {
  entries: StatementEntry[];
  /** The `from` of the next page, or of a later poll. */
  next: Position;
  /** It can be set on a page without entries. */
  hasMore: boolean;
}

function isBefore(a: Position, b: Position): boolean {
  return a.height < b.height || (a.height === b.height && a.index < b.index);
}

function matchesFilters(operation: Operation, { reference, paymentId }: StatementQuery): boolean {
  const details: Details =
    isPayment(operation) || operation.type === "return" ? operation : (findHold(operation, "") ?? {});
  const key = details.paymentId ? deriveKeyOfId(details.paymentId) : details.idempotencyKey;
  return (!reference || details.reference === reference) && (!paymentId || key === deriveKeyOfId(paymentId));
}

export function listLegs({ account, operation }: Pick<DecodedTransaction, "account" | "operation">): Leg[] {
  if (operation?.type === "settlement") return operation.legs;
  if (operation?.type === "settle") {
    const { payer, to, assetId } = operation.hold;
    return [{ from: payer, to, assetId, amount: operation.amount }];
  }
  // Held funds still belong to the payer.
  if (!operation || !("amount" in operation) || operation.type === "reserve") return [];
  const { assetId, amount } = operation;
  switch (operation.type) {
    case "transfer":
    case "return":
      return [{ from: account, to: operation.to, assetId, amount }];
    case "mint":
      return [{ to: operation.to, assetId, amount }];
    case "burn":
      return [{ from: account, assetId, amount }];
    case "burnFrozen":
      return [{ from: operation.holder, assetId, amount }];
  }
}

/** With selectsMints, the page has the mints that the address issued, which its statement lacks. */
export async function fetchStatement(
  pool: NodePool,
  node: NodeConnection,
  query: StatementQuery,
  selectsMints?: true,
): Promise<StatementPage> {
  const { address, from = { height: 1n, index: 0 }, toHeight, reference, paymentId } = query;
  const hasFilter = !!reference || !!paymentId;
  const minHeight = toHeight || pool.verifiedHeight;
  const request = {
    address,
    from_height: `${from.height}`,
    from_index: from.index,
    to_height: `${toHeight ?? 0}`,
    min_height: `${minHeight}`,
    page_size: query.pageSize,
    selects_mints: selectsMints,
  };
  const response = await node
    .callMethod("GetStatement", { ...request, reference, payment_id: paymentId })
    .catch((error: unknown) => {
      // Earlier releases reject the filters. The entries are filtered below in any case.
      if (
        (reference ?? paymentId) === undefined ||
        !(error instanceof ApiError && error.status === "invalid_argument")
      )
        throw error;
      return node.callMethod("GetStatement", request);
    });
  const encodedLatest = response.latest_certified_header;
  requireValid(
    encodedLatest,
    "statement lacks latest_certified_header: upgrade a node of a release before 4",
  );
  const latest = await pool.verifyHeader(node, decodeBase64(encodedLatest));
  const latestHeight = latest.height;
  requireValid(
    latestHeight >= minHeight,
    `statement ends at height ${latestHeight}, expected at least ${minHeight}`,
  );
  if (!toHeight) await pool.checkAge(node, latest);
  const end = { height: (toHeight || latestHeight) + 1n, index: 0 };
  const page: StatementPage = { entries: [], next: from, hasMore: response.has_more ?? false };
  for (const block of response.blocks ?? []) {
    const encodedHeader = decodeBase64(block.certified_header);
    const header = await pool.verifyHeader(node, encodedHeader);
    for (const entry of block.entries ?? []) {
      const transaction = decodeBase64(entry.transaction);
      const decoded = decodeTransaction(transaction);
      const { operation, transactionId } = decoded;
      const receipt = verifyReceiptMessage(entry.receipt, encodedHeader, header, transactionId);
      const [position, legs] = [
        { height: header.height, index: entry.receipt.index ?? 0 },
        listLegs(decoded),
      ];
      const hold = findHold(operation, decoded.account);
      requireValid(operation, `this release cannot read the operation of transaction ${transactionId}`);
      requireValid(
        !isBefore(position, page.next) &&
          isBefore(position, end) &&
          (selectsMints
            ? decoded.account === address
            : legs.some((leg) => leg.from === address || leg.to === address) ||
              [hold?.payer, hold?.to, hold?.resolver].includes(address)),
        `statement entry at height ${position.height}, index ${position.index} is repeated, out of order or outside the query`,
      );
      if (matchesFilters(operation, query))
        page.entries.push({
          transaction,
          receipt,
          operation,
          movedLegs: receipt.code === "succeeded" ? legs : [],
        });
      page.next = { ...position, index: position.index + 1 };
    }
  }
  // Beyond the verified height, one false response could skip the entries of future blocks.
  const claimed = { height: BigInt(response.next_height ?? 0), index: Number(response.next_index ?? 0) };
  requireValid(
    claimed.index === claimed.index >>> 0,
    `next_index is ${claimed.index}, expected a 32-bit index`,
  );
  const next = page.hasMore && isBefore(claimed, end) ? claimed : end;
  if (isBefore(page.next, next)) page.next = next;
  // Only a filter makes a correct node stop within a block without an entry.
  const mayEndWithinBlock = hasFilter || page.entries.length > 0;
  requireValid(
    !page.hasMore || (mayEndWithinBlock ? isBefore(from, page.next) : from.height < page.next.height),
    "statement page does not advance although has_more is set",
  );
  return page;
}

/** Returns the entries of every page of a closed range of heights. */
export async function fetchStatementRange(
  address: string,
  fromHeight: bigint,
  toHeight: bigint,
  fetchPage: (query: StatementQuery) => Promise<StatementPage>,
): Promise<StatementEntry[]> {
  const entries: StatementEntry[] = [];
  for (let from = { height: fromHeight, index: 0 }; from.height <= toHeight;) {
    const page = await fetchPage({ address, from, toHeight, pageSize: MAX_PAGE_SIZE });
    entries.push(...page.entries);
    from = page.next;
  }
  return entries;
}
