// Receipts and their Merkle paths.
import { decodeBase64, type ReceiptMessage } from "./api.js";
import { readCertifiedHeader, type Header } from "./blocks.js";
import {
  bytesToHex,
  concatBytes,
  decodeExactly,
  encodeList,
  encodeUnsigned,
  equalBytes,
  Reader,
} from "./encoding.js";
import { requireValid } from "./errors.js";
import { computeHash } from "./keys.js";
import { getExpiryMs } from "./transaction.js";
import type { TrustChain } from "./trust.js";

export const RESULT_BYTES = 49;
const MAX_PATH_LENGTH = 32;
const MAX_VALIDITY_MS = 300_000n;
const RESULT_CODES = [
  "succeeded",
  "insufficient_funds",
  "overflow",
  "unknown_asset",
  "unauthorized",
  "stale_signal",
  "unknown_proposal",
  "too_many_proposals",
  "invalid_validator_set",
  "invalid_asset",
  "invalid_parameters",
  "key_consumed",
  "key_canceled",
  "frozen",
  "paused",
  "not_frozen",
  "already_paid",
  "payment_conflict",
  "not_migrated",
  "migrated",
  "account_required",
  "too_old",
  "too_new",
  "hold_reserved",
  "hold_settled",
  "hold_rejected",
  "hold_expired",
  "unknown_hold",
  "hold_not_due",
  "invalid_deadline",
  "unknown_original",
  "return_exceeded",
];

/** The verified, final outcome of a transaction. */
export interface Receipt {
  transactionId: string;
  /**
   * "succeeded", or a failure such as "insufficient_funds". "already_paid", "payment_conflict" and
   * "key_consumed" mean that an earlier payment with the same ID or idempotency key succeeded.
   */
  code: string;
  height: bigint;
  timeMs: bigint;
  /** The canonical encoding, which verifyReceipt accepts. */
  encoded: Uint8Array;
}

/** Verifies offline that the receipt is committed and belongs to transactionId. */
export function verifyReceipt(
  encoded: Uint8Array,
  transactionId: string,
  chain: Pick<TrustChain, "verifyHeader">,
): Receipt {
  const certified = decodeExactly(encoded, (reader) => {
    readInclusionProof(reader);
    return readCertifiedHeader(reader);
  });
  const receipt = verifyInclusion(encoded, transactionId, certified.header);
  chain.verifyHeader(certified);
  return receipt;
}

function readInclusionProof(reader: Reader) {
  return {
    result: reader.readFixed(RESULT_BYTES),
    index: reader.readNumber(32),
    path: reader.readList(MAX_PATH_LENGTH, () => reader.readFixed(32)),
  };
}

/** Is verifyReceipt for a receipt that ends with header, which the caller has verified. */
export function verifyInclusion(encoded: Uint8Array, transactionId: string, header: Header): Receipt {
  const { result, index, path } = readInclusionProof(new Reader(encoded));
  const resultReader = new Reader(result);
  const actualId = bytesToHex(resultReader.readFixed(40));
  const code = resultReader.readNumber(8);
  requireValid(
    actualId === transactionId.toLowerCase(),
    `receipt is for transaction ${actualId}, expected ${transactionId}`,
  );
  verifyPath(result, index, path, header);
  const { height, timeMs } = header;
  // Otherwise a retired set could certify a new transaction at one of its old heights.
  const validityMs = getExpiryMs(actualId) - timeMs;
  requireValid(
    validityMs >= 0n && validityMs <= MAX_VALIDITY_MS,
    `transaction cannot execute at block time ${timeMs}`,
  );
  return { transactionId: actualId, code: RESULT_CODES[code] ?? `failure_${code}`, height, timeMs, encoded };
}

/** Is verifyInclusion for the API's form of a receipt. */
export function verifyReceiptMessage(
  entry: ReceiptMessage,
  encodedHeader: Uint8Array,
  header: Header,
  transactionId: string,
): Receipt {
  const path = decodeBase64(entry.path);
  const result = decodeBase64(entry.result);
  requireValid(result.length === RESULT_BYTES, `result has ${result.length} bytes, expected ${RESULT_BYTES}`);
  const encoded = concatBytes(
    result,
    encodeUnsigned("index", entry.index ?? 0, 32),
    encodeUnsigned("path length", path.length / 32, 32),
    path,
    encodedHeader,
  );
  return verifyInclusion(encoded, transactionId, header);
}

export function splitReceipt(encoded: Uint8Array) {
  const reader = new Reader(encoded);
  const [, inclusionProof] = reader.readWithEncoding(() => readInclusionProof(reader));
  return { inclusionProof, certifiedHeader: encoded.subarray(inclusionProof.length) };
}

/** Returns the unverified receipt of the transaction at index, from all results of its block. */
export function encodeReceipt(results: Uint8Array[], index: number, certifiedHeader: Uint8Array): Uint8Array {
  const path: Uint8Array[] = [];
  let level = results.map((result) => computeHash("result", result));
  for (let position = index; level.length > 1; position >>>= 1) {
    const sibling = level[position ^ 1];
    if (sibling) path.push(sibling);
    level = Array.from({ length: Math.ceil(level.length / 2) }, (_, parent) => {
      const [left, right] = [level[2 * parent]!, level[2 * parent + 1]];
      return right ? computeHash("receiptsNode", left, right) : left;
    });
  }
  return concatBytes(
    results[index]!,
    encodeUnsigned("index", index, 32),
    encodeList(path, (hash) => hash),
    certifiedHeader,
  );
}

function verifyPath(result: Uint8Array, index: number, path: Uint8Array[], header: Header): void {
  requireValid(
    index < header.transactionCount,
    `receipt index ${index} is outside a block of ${header.transactionCount}`,
  );
  let node = computeHash("result", result);
  let usedCount = 0;
  for (let width = header.transactionCount; width > 1; width = Math.ceil(width / 2), index >>>= 1) {
    const isRightChild = index % 2 === 1;
    if (!isRightChild && index + 1 === width) continue;
    const sibling = path[usedCount++];
    requireValid(sibling, `receipt path of ${path.length} hashes is too short`);
    node = isRightChild
      ? computeHash("receiptsNode", sibling, node)
      : computeHash("receiptsNode", node, sibling);
  }
  requireValid(
    usedCount === path.length && equalBytes(node, header.receiptsRoot),
    "receipt path does not lead to receipts_root",
  );
}
