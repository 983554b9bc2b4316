// The check of a statement against two proven balances.
import { decodeTransaction } from "./decoding.js";
import { ApiError, requireInRange, requireValid, VerificationError } from "./errors.js";
import { findHold, isHoldOperation } from "./hold-formats.js";
import type { NodePool } from "./nodes.js";
import { fetchStatement, fetchStatementRange, type StatementEntry } from "./statement.js";

export interface ReconciliationQuery {
  address: string;
  assetId: number;
  /** Two results of getBalance. Store the closing one as the next opening one. */
  opening: { amount: bigint; held?: bigint; height: bigint };
  closing: { amount: bigint; held?: bigint; height: bigint };
}

export interface Reconciliation {
  entries: StatementEntry[];
  /** The number of endpoints that returned these entries. The others keep no index. */
  statementCount: number;
}

async function fetchCheckedEntries(
  pool: NodePool,
  url: string,
  query: ReconciliationQuery,
): Promise<StatementEntry[]> {
  const { address, assetId, opening, closing } = query;
  // Only a verified entry restarts the timeout, so a faulty node cannot prolong the call with empty pages.
  let progressMs = performance.now();
  const entries = await fetchStatementRange(
    address,
    opening.height + 1n,
    closing.height,
    async (pageQuery) => {
      const fetchPage = () => pool.runWithFailover((node) => fetchStatement(pool, node, pageQuery), url);
      const page = await pool.runWithDeadline(fetchPage, progressMs);
      if (page.entries.length > 0) progressMs = performance.now();
      return page;
    },
  ).catch((cause: unknown) => {
    throw cause instanceof VerificationError
      ? new VerificationError(`statement of ${url}: ${cause.message}`, { cause })
      : cause;
  });
  // The legs add up to the balance including what is held.
  let [balance, held] = [opening.amount + (opening.held ?? 0n), opening.held ?? 0n];
  for (const { movedLegs, receipt, operation, transaction } of entries) {
    const hold = isHoldOperation(operation) && findHold(operation, decodeTransaction(transaction).account);
    if (hold && receipt.code === "succeeded" && hold.payer === address && hold.assetId === assetId)
      held += operation.type === "reserve" ? hold.amount : -hold.amount;
    for (const leg of movedLegs.filter((leg) => leg.assetId === assetId)) {
      if (leg.from === address) balance -= leg.amount;
      if (leg.to === address) balance += leg.amount;
    }
    requireValid(
      balance >= 0n,
      `statement of ${url} is incomplete: the balance is ${balance} at height ${receipt.height}`,
    );
  }
  requireValid(
    balance - held === closing.amount,
    `statement of ${url} is incomplete: it leads to ${balance - held}, expected ${closing.amount}`,
  );
  requireValid(
    held === (closing.held ?? 0n),
    `statement of ${url} is incomplete: it leaves ${held} held, expected ${closing.held ?? 0n}`,
  );
  return entries;
}

/** Skips only the endpoints without an index: any other might be the one that is correct. */
export async function reconcileStatements(
  pool: NodePool,
  query: ReconciliationQuery,
): Promise<Reconciliation> {
  requireInRange("opening.height", query.opening.height, 0, query.closing.height);
  let previous: { url: string; entries: StatementEntry[] } | undefined;
  let statementCount = 0;
  for (const url of pool.listUrls()) {
    const entries = await fetchCheckedEntries(pool, url, query).catch((error) => {
      if (!(error instanceof ApiError && error.status === "failed_precondition")) throw error; // not_indexed
    });
    if (!entries) continue;
    const expected = previous?.entries ?? entries;
    requireValid(
      entries.length === expected.length &&
        entries.every(
          ({ receipt }, index) => receipt.transactionId === expected[index]!.receipt.transactionId,
        ),
      `statement of ${url} differs from that of ${previous?.url}`,
    );
    previous = { url, entries };
    statementCount++;
  }
  if (!previous) throw new ApiError("failed_precondition", "no endpoint keeps a statement index");
  return { entries: previous.entries, statementCount };
}
