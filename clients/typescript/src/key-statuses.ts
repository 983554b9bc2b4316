// Proven statuses of idempotency keys.
import { readCurrentState } from "./current-state.js";
import { computeRangeKey, decodeKeyStatus, mayHaveRecord, type KeyStatus } from "./idempotency.js";
import type { NodePool } from "./nodes.js";
import { computeRecordKey, decodeRecord } from "./records.js";

/** Returns the statuses of a non-empty prefix of keys. */
export async function fetchKeyStatuses(
  pool: NodePool,
  address: string,
  keys: string[],
): Promise<KeyStatus[]> {
  // One proof covers the range of a key and its record.
  const stateKeys = keys.map((key) => [
    computeRangeKey(address, key),
    ...(mayHaveRecord(key) ? [computeRecordKey(address, key)] : []),
  ]);
  const { header, values } = await readCurrentState(pool, {
    keys: stateKeys.flat(),
    fetchProofs: async (node, minHeight) => {
      const request = { address, idempotency_keys: keys, min_height: `${minHeight}` };
      const { statuses = [], proofs, certified_header } = await node.callMethod("GetKeyStatuses", request);
      return {
        certifiedHeader: certified_header,
        proofs: statuses.flatMap(({ proof_index = 0 }, index) =>
          Array(stateKeys[index]?.length ?? 1).fill(proofs?.[proof_index]),
        ),
      };
    },
  });
  const statuses: KeyStatus[] = [];
  for (let index = 0; values.length > 0; index++) {
    const [rangeValue, recordValue] = values.splice(0, stateKeys[index]!.length);
    const [range, record] = [decodeKeyStatus(rangeValue, keys[index]!), decodeRecord(recordValue)];
    const { status, lastWriteHeight } =
      record && range.status !== "consumed"
        ? ({
            status: record.status === "canceled" ? "canceled" : "consumed",
            lastWriteHeight: record.height,
          } as const)
        : range;
    statuses.push({ status, lastWriteHeight, height: header.height, timeMs: header.timeMs });
  }
  return statuses;
}
