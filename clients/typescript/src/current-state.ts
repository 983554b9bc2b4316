// Reads of the state that a node presents as its latest.
import { decodeBase64, type NodeConnection } from "./api.js";
import type { Header } from "./blocks.js";
import { bytesToHex, equalBytes } from "./encoding.js";
import { ApiError, requireValid } from "./errors.js";
import type { NodePool } from "./nodes.js";
import { readStateProof } from "./state.js";
import { runSurvey, SILENCE_TIMEOUT_MS, SURVEY_GROUP_SIZE } from "./survey.js";

const OPTIONAL_CONFIRMATION_TIMEOUT_MS = 2000;
const CONFIRMING_URL_RENEWAL_INTERVAL_MS = 3000;

export interface StateQuery {
  keys: Uint8Array[];
  /** Returns the proofs of a prefix of keys, in base64. */
  fetchProofs(
    node: NodeConnection,
    minHeight: bigint,
  ): Promise<{ certifiedHeader?: string; proofs: (string | undefined)[] }>;
}

export interface StateAnswer {
  header: Header;
  /** Those of a non-empty prefix of the query's keys. An absent key has undefined. */
  values: (Uint8Array | undefined)[];
  hasBareValue: boolean;
}

/** Returns an answer that is recent, reflects the verified height, and is proven or confirmed. */
export function readCurrentState(pool: NodePool, query: StateQuery, minHeight = 0n): Promise<StateAnswer> {
  if (minHeight < pool.verifiedHeight) minHeight = pool.verifiedHeight;
  return pool.runWithFailover(async (node) => {
    const answer = await fetchAnswer(pool, node, query, minHeight);
    await pool.checkAge(node, answer.header);
    if (answer.hasBareValue) await confirmBareValues(pool, node, query, answer);
    return answer;
  });
}

export function createKeyQuery(key: Uint8Array): StateQuery {
  return {
    keys: [key],
    fetchProofs: async (node, minHeight) => {
      const { proof } = await node.callMethod("GetState", {
        key: bytesToHex(key),
        min_height: `${minHeight}`,
      });
      return { certifiedHeader: proof?.certified_header, proofs: [proof?.proof] };
    },
  };
}

/** Returns the proven or confirmed value of key at the verified height or later, whatever its age. */
export async function fetchState(
  pool: NodePool,
  node: NodeConnection,
  key: Uint8Array,
): Promise<{ value?: Uint8Array; header: Header }> {
  const query = createKeyQuery(key);
  const answer = await fetchAnswer(pool, node, query, pool.verifiedHeight);
  if (answer.hasBareValue) await confirmBareValues(pool, node, query, answer);
  return { value: answer.values[0], header: answer.header };
}

async function fetchAnswer(
  pool: NodePool,
  node: NodeConnection,
  query: StateQuery,
  minHeight: bigint,
): Promise<StateAnswer> {
  const { certifiedHeader, proofs } = await query.fetchProofs(node, minHeight);
  requireValid(
    proofs.length > 0 && proofs.length <= query.keys.length,
    `response has ${proofs.length} proofs, expected 1 to ${query.keys.length}`,
  );
  const header = await pool.verifyHeader(node, decodeBase64(certifiedHeader));
  requireValid(
    header.height >= minHeight,
    `state is at height ${header.height}, expected at least ${minHeight}`,
  );
  const entries = proofs.map((proof, index) =>
    readStateProof(decodeBase64(proof), query.keys[index]!, header.stateRoot, pool.trustsNodeState),
  );
  return {
    header,
    values: entries.map(({ value }) => value),
    hasBareValue: entries.some(({ isBare }) => isBare),
  };
}

/**
 * Requires that a second node has the same values, unless they are undisputed and at most two listed
 * nodes may accept the token: reads must outlast the failure of one. A block that changes the values
 * in between also causes the error, so it is not a VerificationError, which would prevent a retry.
 */
async function confirmBareValues(
  pool: NodePool,
  source: NodeConnection,
  query: StateQuery,
  answer: StateAnswer,
): Promise<void> {
  let usableCount = pool.listUrls().length;
  if (usableCount === 1) return;
  let isDisputed = false;
  const compareValues = async (node: NodeConnection): Promise<string> => {
    const { values } = await fetchAnswer(pool, node, query, answer.header.height);
    const agrees = answer.values.every(
      (value, index) =>
        index < values.length && equalBytes(value ?? new Uint8Array(), values[index] ?? new Uint8Array()),
    );
    isDisputed ||= !agrees;
    requireValid(agrees, `${node.endpoint} has another value`);
    return node.endpoint;
  };
  let failure: unknown;
  const recordFailure = (error: unknown): never => {
    if (error instanceof ApiError && ["unauthenticated", "permission_denied"].includes(error.status))
      usableCount--;
    throw (failure = error);
  };
  // The queries must end before the attempt, so that its error names their failure.
  const timeoutMs = Math.min(
    Math.ceil(pool.attemptTimeoutMs * 0.8),
    usableCount === 2 ? OPTIONAL_CONFIRMATION_TIMEOUT_MS : Infinity,
  );
  const isRenewal = performance.now() >= pool.confirmingUrlRenewalMs;
  if (isRenewal) pool.confirmingUrlRenewalMs = performance.now() + CONFIRMING_URL_RENEWAL_INTERVAL_MS;
  const firstUrl = isRenewal || pool.confirmingUrl === source.endpoint ? undefined : pool.confirmingUrl;
  const hedgeDelayMs = firstUrl ? Math.min(SILENCE_TIMEOUT_MS, pool.attemptTimeoutMs * 0.1) : undefined;
  const queries = pool.listQueries((node) => compareValues(node).catch(recordFailure), {
    firstUrl,
    excludedUrl: source.endpoint,
    timeoutMs,
  });
  const survey = runSurvey(queries, {
    groupSize: SURVEY_GROUP_SIZE,
    hedgeDelayMs,
    requiredCount: 1,
    awaitsOthers: false,
  });
  await source.waitForSharedWork(survey);
  const [confirmingUrl] = await survey;
  // A read that started before a renewal must not restore the slower node.
  if (confirmingUrl !== firstUrl) pool.confirmingUrl = confirmingUrl;
  if (confirmingUrl === undefined && (isDisputed || usableCount > 2))
    throw new Error(
      `${source.endpoint} sent a value without a proof, and no other listed node confirms it: ${failure}`,
    );
}
