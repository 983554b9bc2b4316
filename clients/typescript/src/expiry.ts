// A header proves that a transaction can no longer commit. That it never did is proved only by its
// absence from every block whose time is in its validity window.
import { decodeBase64, type NodeConnection } from "./api.js";
import { decodeExactly, equalBytes } from "./encoding.js";
import { ApiError, requireValid } from "./errors.js";
import { computeHash } from "./keys.js";
import type { NodePool } from "./nodes.js";
import { computeTransactionId, getExpiryMs } from "./transaction.js";

const MAX_VALIDITY_MS = 300_000n;

/** A scan that has not begun, which later calls can join. */
interface QueuedScan {
  transactionIds: string[];
  afterHeight: bigint;
  executedIds: Promise<Set<string>>;
}

/** One scan of each pool runs at a time, because a halt makes hundreds of calls expire together. */
const scanQueues = new WeakMap<NodePool, { queued: Set<QueuedScan>; last: Promise<unknown> }>();

/** A missing block fails a whole scan, so only transactions whose windows overlap share one. */
function hasSimilarExpiry(firstId: string, otherId: string): boolean {
  const differenceMs = getExpiryMs(firstId) - getExpiryMs(otherId);
  return differenceMs <= MAX_VALIDITY_MS && -differenceMs <= MAX_VALIDITY_MS;
}

function enqueueScan(pool: NodePool, transactionIds: string[], afterHeight: bigint): Promise<Set<string>> {
  const queue = scanQueues.get(pool) ?? { queued: new Set<QueuedScan>(), last: Promise.resolve() };
  scanQueues.set(pool, queue);
  for (const scan of queue.queued) {
    if (
      ![...transactionIds, ...scan.transactionIds].every((id) =>
        hasSimilarExpiry(scan.transactionIds[0]!, id),
      )
    )
      continue;
    scan.transactionIds = scan.transactionIds.concat(transactionIds);
    if (afterHeight < scan.afterHeight) scan.afterHeight = afterHeight;
    return scan.executedIds;
  }
  const scan: QueuedScan = {
    transactionIds,
    afterHeight,
    executedIds: queue.last.then(() => {
      queue.queued.delete(scan);
      return pool.runSharedWork(() => scanBlocks(pool, scan.transactionIds, scan.afterHeight));
    }),
  };
  queue.queued.add(scan);
  queue.last = scan.executedIds.catch(() => {});
  return scan.executedIds;
}

/**
 * Returns a set with those of transactionIds that a block above afterHeight contains. It requires a verified
 * header after every expiry, and throws unless the nodes supply all blocks of the validity windows.
 */
export async function findExecutedIds(
  pool: NodePool,
  transactionIds: string[],
  afterHeight: bigint,
): Promise<Set<string>> {
  if (transactionIds.length === 0) return new Set();
  const executedIds = await pool.waitUntilDeadline(enqueueScan(pool, transactionIds, afterHeight));
  if (!executedIds) throw new Error("the blocks of the validity window were not read within timeoutMs");
  return executedIds;
}

async function scanBlocks(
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
