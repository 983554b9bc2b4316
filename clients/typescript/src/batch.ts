// Sends submissions to one node after another until each has its outcome.
import { decodeBase64, type BlockReceipts, type NodeConnection, type Outcomes } from "./api.js";
import type { Header } from "./blocks.js";
import { fetchState } from "./current-state.js";
import { ApiError, OutcomeUnknownError, requireValid } from "./errors.js";
import { findExecutedIds } from "./expiry.js";
import { waitForReceipt } from "./lookup.js";
import { AttemptTimeoutError, type NodePool } from "./nodes.js";
import { verifyReceiptMessage } from "./receipt.js";
import type { Outcome, Submission } from "./submission.js";
import { getExpiryMs } from "./transaction.js";

// In base64, a request stays below 1 MiB, the default limit of nginx.
const MAX_REQUEST_BYTES = 750_000;
const MAX_REQUEST_ENTRIES = 2048;
/** After a timeout, which a slow link causes, requests have at most this fraction of both limits. */
const SMALL_REQUEST_FRACTION = 1 / 4;
/** How long after it is sent a request can be admitted, in block time. */
const ADMISSION_WINDOW_MS = 6_000n;

export async function runSubmissions(pool: NodePool, submissions: Submission[]): Promise<Outcome[]> {
  const startHeight = submissions.every(({ options }) => options.isFirstSubmission)
    ? pool.verifiedHeight
    : 0n;
  const enqueueRequest = createRequestQueue(pool);
  await Promise.all(
    splitIntoRequests(submissions).map(async (request) =>
      Promise.all((await runRequest(pool, request)).map(enqueueRequest)),
    ),
  );
  await proveExpiries(pool, submissions, startHeight);
  return submissions.map(({ outcome }) => outcome!);
}

/** Replaces each inconclusive "expired" by what the blocks above afterHeight prove. */
async function proveExpiries(pool: NodePool, submissions: Submission[], afterHeight: bigint): Promise<void> {
  const claimed = submissions.filter(
    ({ expiryClaim, outcome }) => expiryClaim && outcome instanceof OutcomeUnknownError,
  );
  let executedIds: Set<string>;
  try {
    executedIds = await findExecutedIds(
      pool,
      claimed.map(({ transactionId }) => transactionId),
      afterHeight,
    );
  } catch (cause) {
    for (const { outcome } of claimed) Object.assign(outcome!, { cause });
    return;
  }
  for (const submission of claimed)
    submission.outcome = executedIds.has(submission.transactionId)
      ? await waitForReceipt(pool, submission.transactionId).catch((error: OutcomeUnknownError) => error)
      : submission.expiryClaim;
}

/**
 * Returns a function that runs small requests, at first one at a time. Each response starts the next one,
 * although its outcomes may take until their expiry. A fast response starts two, because the link has capacity.
 */
function createRequestQueue(pool: NodePool): (request: Submission[]) => Promise<void> {
  const fastResponseMs = Math.min(pool.attemptTimeoutMs, Number(ADMISSION_WINDOW_MS)) / 3;
  const waiters: (() => void)[] = [];
  let freeSlotCount = 1;
  const releaseSlot = (): void => {
    if (waiters.length > 0) waiters.shift()!();
    else freeSlotCount++;
  };
  return async (request: Submission[]): Promise<void> => {
    if (freeSlotCount > 0) freeSlotCount--;
    else await new Promise<void>((resolve) => waiters.push(resolve));
    const startMs = performance.now();
    let isReleased = false;
    const reportResponse = (): void => {
      if (isReleased) return;
      isReleased = true;
      releaseSlot();
      if (performance.now() - startMs < fastResponseMs) releaseSlot();
    };
    await runRequest(pool, request, reportResponse).finally(reportResponse);
  };
}

function splitIntoRequests(submissions: Submission[], fraction = 1): Submission[][] {
  const requests: Submission[][] = [];
  let byteCount = Infinity;
  for (const submission of submissions) {
    byteCount += submission.transaction.length;
    if (
      byteCount > fraction * MAX_REQUEST_BYTES ||
      requests.at(-1)!.length === fraction * MAX_REQUEST_ENTRIES
    ) {
      requests.push([]);
      byteCount = submission.transaction.length;
    }
    requests.at(-1)!.push(submission);
  }
  return requests;
}

/** Sets every outcome, unless a large request times out. It then returns the small requests that replace it. */
async function runRequest(
  pool: NodePool,
  submissions: Submission[],
  reportResponse?: () => void,
): Promise<Submission[][]> {
  let smallRequests: Submission[][] = [];
  const listPending = () => submissions.filter((submission) => !submission.outcome);
  const silentEndpoints = new Set<string>();
  let attemptCount = 0;
  const runAttempt = async (node: NodeConnection): Promise<void> => {
    if (
      silentEndpoints.has(node.endpoint) &&
      listPending().every((submission) => submission.awaitsConfirmation)
    )
      throw new Error(`${node.endpoint} did not answer`);
    const needsHeader = attemptCount++ > 0 || pool.clock.estimateTimeMs() === undefined;
    // A node of another network must fail here, not refuse the transactions.
    await pool.getChain(node);
    if (needsHeader) await pool.fetchLatestHeader(node).catch(ignoreApiError);
    const { verified } = pool;
    const pending = listPending();
    const timeMs = pool.clock.estimateTimeMs();
    silentEndpoints.add(node.endpoint);
    const outcomes = await sendCopies(pool, node, pending, timeMs && timeMs + ADMISSION_WINDOW_MS).catch(
      (error: unknown) => {
        const parts = splitIntoRequests(pending, SMALL_REQUEST_FRACTION);
        if (!(error instanceof AttemptTimeoutError) || parts.length === 1) throw error;
        smallRequests = parts;
      },
    );
    if (!outcomes) return;
    reportResponse?.();
    silentEndpoints.delete(node.endpoint);
    for (const block of outcomes.blocks ?? []) await recordReceipts(pool, node, block, pending);
    await recordRefusals(pool, node, outcomes, pending, verified);
    const unresolved = listPending();
    if (unresolved.length === 0) return;
    const deniedIndexes = outcomes.refusals
      ?.filter(({ code }) => code === "permission_denied")
      .map(({ entry_index }) => Number(entry_index ?? 0));
    const denied = new Set(deniedIndexes?.map((index) => pending[index]));
    if (unresolved.every((submission) => denied.has(submission)))
      throw new ApiError("permission_denied", `the token of ${node.endpoint} excludes the transactions`);
    throw new Error(`${node.endpoint} returned no final outcome`);
  };
  const recordFailure = (error: unknown): never => {
    for (const submission of submissions) submission.lastFailure = error;
    throw error;
  };
  const failure = await pool
    .runWithFailover((node) => runAttempt(node).catch(recordFailure))
    .catch((error: unknown) => error);
  if (smallRequests.length === 0)
    for (const submission of submissions) submission.outcome = submission.getFinalOutcome(failure);
  return smallRequests;
}

/** A node that proves no state, as without a quorum, still returns its stored receipts. */
function ignoreApiError(error: unknown): void {
  if (!(error instanceof ApiError)) throw error;
}

async function sendCopies(
  pool: NodePool,
  node: NodeConnection,
  submissions: Submission[],
  maxBlockTimeMs?: bigint,
): Promise<Outcomes> {
  for (const submission of submissions) submission.addCopy(pool.verified, maxBlockTimeMs);
  const { outcomes } = await node.callMethod("SubmitBatch", {
    transactions: submissions.map(({ transaction }) => Buffer.from(transaction).toString("base64")),
    // Partial outcomes must arrive before the attempt is aborted.
    timeout_ms: Math.ceil(pool.attemptTimeoutMs * 0.8),
    max_block_time_ms: maxBlockTimeMs?.toString(),
  });
  return outcomes ?? {};
}

async function recordReceipts(
  pool: NodePool,
  node: NodeConnection,
  block: BlockReceipts,
  submissions: Submission[],
): Promise<void> {
  const encodedHeader = decodeBase64(block.certified_header);
  const header = await pool.verifyHeader(node, encodedHeader);
  for (const entry of block.receipts ?? []) {
    const submission = submissions[Number(entry.entry_index ?? 0)];
    requireValid(submission, `receipt has unknown entry_index ${Number(entry.entry_index)}`);
    submission.recordReceipt(verifyReceiptMessage(entry, encodedHeader, header, submission.transactionId));
  }
}

async function recordRefusals(
  pool: NodePool,
  node: NodeConnection,
  outcomes: Outcomes,
  submissions: Submission[],
  verified: Header | undefined,
): Promise<void> {
  // A repeated refusal must not also cancel a copy that was sent to another node.
  const refusals = new Map(outcomes.refusals?.map((refusal) => [Number(refusal.entry_index ?? 0), refusal]));
  for (const [index, submission] of submissions.entries())
    submission.resolveCopy(!refusals.has(index) || !!refusals.get(index)?.was_admitted);
  // One read for each refusal of a large batch would exceed the attempt's timeout.
  const reads = new Map<string, ReturnType<typeof fetchState>>();
  const readState = (key: Uint8Array): ReturnType<typeof fetchState> => {
    const read = reads.get(key.join()) ?? fetchState(pool, node, key);
    reads.set(key.join(), read);
    return read;
  };
  let expiryHeader: Header | undefined;
  for (const [index, submission] of submissions.entries()) {
    const refusal = refusals.get(index);
    if (!refusal || submission.outcome) continue;
    if (refusal.code === "expired") {
      expiryHeader ??= await pool.verifyHeader(node, decodeBase64(outcomes.expiry_proof));
      requireValid(
        expiryHeader.timeMs > getExpiryMs(submission.transactionId),
        "time of expiry_proof is not after the expiry",
      );
    }
    await submission.recordRefusal(refusal, node.endpoint, verified, readState);
  }
}
