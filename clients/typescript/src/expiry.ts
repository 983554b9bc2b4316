// A header proves that a transaction can no longer commit. That it never did is proved only by its
// absence from every block whose time is in its validity window.
import { decodeBase64, type NodeConnection } from "./api.js";
import { decodeExactly, equalBytes } from "./encoding.js";
import { ApiError, requireValid } from "./errors.js";
import { computeHash } from "./keys.js";
import type { NodePool } from "./nodes.js";
import { computeTransactionId, getExpiryMs } from "./transaction.js";

const MAX_VALIDITY_MS = 300_000n;

/**
 * Returns those of transactionIds that a block above afterHeight contains. It requires a verified
 * header after every expiry, and throws unless the nodes supply all blocks of the validity windows.
 */
export async function findExecutedIds(
  pool: NodePool,
  transactionIds: string[],
  afterHeight: bigint,
): Promise<Set<string>> {
  const [requestedIds, executedIds] = [new Set(transactionIds), new Set<string>()];
  let scanned = { height: afterHeight, timeMs: -1n };
  // An ID begins with its expiry, so the windows are in ascending order.
  for (const expiryMs of transactionIds.toSorted().map(getExpiryMs)) {
    if (scanned.timeMs < 0n || scanned.timeMs < expiryMs - MAX_VALIDITY_MS)
      scanned.height = (await findFirstHeight(pool, expiryMs - MAX_VALIDITY_MS, scanned.height + 1n)) - 1n;
    while (scanned.timeMs <= expiryMs) {
      const { header, transactions } = await pool.runWithFailover((node) =>
        fetchBlock(pool, node, scanned.height + 1n, false),
      );
      for (const id of transactions.map(computeTransactionId)) if (requestedIds.has(id)) executedIds.add(id);
      scanned = { height: header.height, timeMs: header.timeMs };
    }
  }
  return executedIds;
}

/** Returns the first height from low whose time is at least timeMs, and at most the verified height. */
async function findFirstHeight(pool: NodePool, timeMs: bigint, low: bigint): Promise<bigint> {
  let high = pool.verifiedHeight;
  let prunedError: ApiError | undefined; // set if the time of height low - 1 is unknown
  while (low < high) {
    const middle = (low + high) / 2n;
    try {
      const { header } = await pool.runWithFailover((node) => fetchBlock(pool, node, middle, true));
      if (header.timeMs < timeMs) [low, prunedError] = [middle + 1n, undefined];
      else high = middle;
    } catch (error) {
      if (!(error instanceof ApiError && error.status === "not_found")) throw error;
      [low, prunedError] = [middle + 1n, error];
    }
  }
  if (prunedError) throw prunedError;
  return high;
}

async function fetchBlock(pool: NodePool, node: NodeConnection, height: bigint, headersOnly: boolean) {
  const [block] = await node.fetchBlocks(height, height, headersOnly);
  const header = await pool.verifyHeader(node, decodeBase64(block?.certified_header));
  requireValid(header.height === height, `block has height ${header.height}, expected ${height}`);
  if (headersOnly) return { header, transactions: [] };
  const payload = decodeBase64(block?.transactions);
  requireValid(
    equalBytes(computeHash("payload", payload), header.payloadHash),
    `transactions of height ${height} do not match the header`,
  );
  const transactions = decodeExactly(payload, (reader) =>
    reader.readList(header.transactionCount, () => reader.readBytes()),
  );
  return { header, transactions };
}
