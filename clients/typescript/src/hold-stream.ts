// Follows the holds of an account.
import { decodeTransaction } from "./decoding.js";
import { findHold, type Hold } from "./hold-formats.js";
import type { NodePool } from "./nodes.js";
import { fetchStatement, type Position, type StatementEntry, type StatementQuery } from "./statement.js";

const PAGE_SIZE = 1000;

/** Selects the holds whose payer, payee or resolver is the address. Without toHeight, the stream follows the chain. */
export type HoldQuery = Pick<StatementQuery, "address" | "from" | "toHeight">;

/** The changes of holds before `next` that no earlier batch had, possibly none. */
export interface HoldBatch {
  /** Successful reservations, settlements, rejections and expiries. `operation.type` tells which. */
  entries: (StatementEntry & { hold: Hold })[];
  /** The `from` that resumes the stream. Store it atomically with the effects of the entries. */
  next: Position;
}

export async function* streamHolds(pool: NodePool, query: HoldQuery): AsyncGenerator<HoldBatch, void> {
  const { address, toHeight } = query;
  for (let from = query.from ?? { height: 1n, index: 0 }; !toHeight || from.height <= toHeight;) {
    // A node answers as soon as it has committed that height.
    if (pool.verifiedHeight < from.height)
      await pool.runWithFailover((node) => pool.fetchLatestHeader(node, from.height));
    const lastHeight = toHeight && toHeight < pool.verifiedHeight ? toHeight : pool.verifiedHeight;
    const pageQuery = { address, from, toHeight: lastHeight, pageSize: PAGE_SIZE };
    const page = await pool.runWithFailover((node) => fetchStatement(pool, node, pageQuery));
    const entries = page.entries.flatMap((entry) => {
      const hold = findHold(entry.operation, decodeTransaction(entry.transaction).account);
      return hold && entry.receipt.code === "succeeded" ? { ...entry, hold } : [];
    });
    from = page.next;
    yield { entries, next: { ...from } };
  }
}
