// Idempotency keys and their state entries: docs/exactly-once.md.
import { randomBytes } from "node:crypto";
import { concatBytes, encodeUnsigned, hexToBytes, Reader } from "./encoding.js";
import { requireInRange, requireValid } from "./errors.js";
import { computeHash, parseAddress } from "./keys.js";

const KIND_KEY_RANGE = 13;
const RANGE_SIZE = 256n;
const HEIGHT_BYTES = 8;
const STATUSES = ["open", "consumed", "canceled"] as const;

/** The proven status of an idempotency key after one block. */
export interface KeyStatus {
  /** Final unless it is "open". "consumed" does not say which payment succeeded. */
  status: (typeof STATUSES)[number];
  /** The last height at which a key of the same range of 256 was closed, or 0. */
  lastWriteHeight: bigint;
  height: bigint;
  timeMs: bigint;
}

/** Returns a random series. Its keys are `${series}:${index}`. */
export function generateSeries(): string {
  return randomBytes(16).toString("hex");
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
