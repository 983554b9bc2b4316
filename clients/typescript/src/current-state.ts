// Reads of the state that a node presents as its latest.
import { decodeBase64, type NodeConnection } from "./api.js";
import type { Header } from "./blocks.js";
import { equalBytes } from "./encoding.js";
import { requireValid } from "./errors.js";
import type { NodePool } from "./nodes.js";
import { readStateProof } from "./state.js";
import { runSurvey, SURVEY_GROUP_SIZE } from "./survey.js";

const CONFIRMATION_TIMEOUT_MS = 2_000;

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

/** Returns an answer that is recent, reflects the verified height, and is proven or undisputed. */
export function readCurrentState(pool: NodePool, query: StateQuery, minHeight = 0n): Promise<StateAnswer> {
  if (minHeight < pool.verifiedHeight) minHeight = pool.verifiedHeight;
  return pool.runWithFailover(async (node) => {
    const answer = await fetchAnswer(pool, node, query, minHeight);
    await pool.checkAge(node, answer.header);
    if (answer.hasBareValue) await confirmBareValues(pool, node, query, answer);
    return answer;
  });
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
 * Requires that a second node has the same values, unless no other answers. A block that changes them
 * in between also causes the error, so it is not a VerificationError, which would prevent a retry.
 */
async function confirmBareValues(
  pool: NodePool,
  source: NodeConnection,
  query: StateQuery,
  answer: StateAnswer,
): Promise<void> {
  let isDisputed = false;
  const queries = pool.listQueries(
    async (node) => {
      const { values } = await fetchAnswer(pool, node, query, answer.header.height);
      const agrees = answer.values.every(
        (value, index) =>
          index < values.length && equalBytes(value ?? new Uint8Array(), values[index] ?? new Uint8Array()),
      );
      isDisputed ||= !agrees;
      requireValid(agrees, `${node.endpoint} has another value`);
    },
    {
      excludedUrl: source.endpoint,
      timeoutMs: Math.min(CONFIRMATION_TIMEOUT_MS, Math.ceil(pool.attemptTimeoutMs / 2)),
    },
  );
  const survey = runSurvey(queries, { groupSize: SURVEY_GROUP_SIZE, requiredCount: 1, awaitsOthers: false });
  await source.waitForSharedWork(survey);
  if ((await survey).length === 0 && isDisputed)
    throw new Error(
      `${source.endpoint} sent a value without a proof, and every other node that answered has another`,
    );
}
