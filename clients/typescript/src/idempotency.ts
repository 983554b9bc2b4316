// Idempotency keys and their state entries: docs/exactly-once.md.
import { randomBytes } from "node:crypto";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, encodeText, encodeUnsigned, hexToBytes, Reader } from "./encoding.js";
import { requireInRange, requireValid } from "./errors.js";
import { computeHash, parseAddress } from "./keys.js";

const KIND_KEY_RANGE = 13;
const RANGE_SIZE = 256n;
export const SERIES_BYTES = 16;
const HEIGHT_BYTES = 8;
const MAX_ID_LENGTH = 140;
const ID_DOMAIN = "nerova-payment-id-2";
const STATUSES = ["open", "consumed", "canceled"] as const;

/** The proven status of an idempotency key after one block. */
export interface KeyStatus {
  /** Final unless it is "open". "consumed" does not say which payment succeeded. */
  status: (typeof STATUSES)[number];
  /** The last height at which a key of the same range of 256 was closed, or 0. For a payment record, its height. */
  lastWriteHeight: bigint;
  height: bigint;
  timeMs: bigint;
}

/** Returns a random series. Its keys are `${series}:${index}`. */
export function generateSeries(): string {
  return randomBytes(SERIES_BYTES).toString("hex");
}

function parseKey(key: string): { series: Uint8Array; index: bigint } {
  const [, series, index] = /^(?!0{32})([0-9a-f]{32}):([0-9]+)$/i.exec(key) ?? [];
  if (!series || !index)
    throw new RangeError(
      `idempotency key ${JSON.stringify(key)} is not 32 hexadecimal digits, not all zero, a colon and an index`,
    );
  requireInRange("index of the idempotency key", BigInt(index), 0n, 2n ** 64n - 1n);
  return { series: hexToBytes(series), index: BigInt(index) };
}

export function encodeKey(key: string): Uint8Array {
  const { series, index } = parseKey(key);
  return concatBytes(series, encodeUnsigned("index", index, 64));
}

export function readKey(reader: Reader): string {
  return `${bytesToHex(reader.readFixed(SERIES_BYTES))}:${reader.readBigInt(64)}`;
}

/** Only a key of index 0 can be that of a payment ID, and so have a record. */
export function mayHaveRecord(key: string): boolean {
  return parseKey(key).index === 0n;
}

function findSyntaxError(paymentId: string): string | undefined {
  if (!paymentId) return "is empty";
  if (paymentId.length > MAX_ID_LENGTH)
    return `has ${paymentId.length} characters, maximum is ${MAX_ID_LENGTH}`;
  if (paymentId !== paymentId.trim()) return "starts or ends with white space";
  if (!/^[0-9A-Za-z]( ?[!-~])*$/.test(paymentId))
    return "must start with a letter or a digit, and have only printable ASCII characters and single spaces";
  return undefined;
}

/** Returns paymentId if it has the ledger's syntax. */
export function validatePaymentId(paymentId: string): string {
  const error = findSyntaxError(paymentId);
  if (error) throw new RangeError(`paymentId ${JSON.stringify(paymentId)} ${error}`);
  return paymentId;
}

export function hashToKey(domain: string, ...parts: Uint8Array[]): string {
  return `${bytesToHex(sha256(concatBytes(encodeText("domain", domain), ...parts)).subarray(0, SERIES_BYTES))}:0`;
}

/** Does not validate paymentId, because release 4 accepted other IDs. */
export function deriveKeyOfId(paymentId: string): string {
  return hashToKey(ID_DOMAIN, encodeText("paymentId", paymentId.toLowerCase()));
}

export function computeRangeKey(address: string, key: string): Uint8Array {
  const { series, index } = parseKey(key);
  const range = encodeUnsigned("range", index / RANGE_SIZE, 64);
  return computeHash("stateKey", Uint8Array.of(KIND_KEY_RANGE), parseAddress(address), series, range);
}

/** Reads the two bits of key from the proven value of its range, which omits trailing zero bytes. */
export function decodeKeyStatus(
  value: Uint8Array | undefined,
  key: string,
): Pick<KeyStatus, "status" | "lastWriteHeight"> {
  const offset = Number(parseKey(key).index % RANGE_SIZE);
  const packed = value?.[HEIGHT_BYTES + (offset >> 2)] ?? 0;
  const status = STATUSES[(packed >> (2 * (offset & 3))) & 3];
  requireValid(status, `idempotency key ${key} has an undefined status`);
  return { status, lastWriteHeight: value ? new Reader(value).readBigInt(64) : 0n };
}
