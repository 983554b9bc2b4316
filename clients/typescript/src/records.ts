// The derived values and state entries of docs/specification/payment-records.md.
import { concatBytes, decodeExactly, encodeList, encodeShort, encodeText, equalBytes } from "./encoding.js";
import { requireValid } from "./errors.js";
import { readHoldContents, readReason, type Hold } from "./hold-formats.js";
import { computeRangeKey } from "./idempotency.js";
import { computeHash, formatAddress, parseAddress } from "./keys.js";
import { encodeLeg, encodeMovement, OPERATION_KINDS, type Payment } from "./operations.js";

const KIND_PAYMENT_POLICY = 23;
const LOCATOR_BYTES = 16;
const DIGEST_BYTES = 24;
const RECORD_KEY_SUFFIX = encodeText("suffix", "payment record\x00\x06");
const DEFAULT_RETENTION_MS = 432_000_000n;

export const POLICY_KEY = computeHash("stateKey", Uint8Array.of(KIND_PAYMENT_POLICY));

const RECORD_STATUSES = [
  undefined,
  "paid",
  "canceled",
  "reserved",
  "settled",
  "rejected",
  "expired",
] as const;
const IS_DATED = 1;
const HAS_RETURNS = 2;

export type HoldStatus = "reserved" | "settled" | "rejected" | "expired";

export interface PaymentRecord {
  status: "paid" | "canceled" | HoldStatus;
  /** That of the block that wrote the record. */
  height: bigint;
  /** Absent unless the status is "paid". */
  digest?: Uint8Array;
  createdMs?: bigint;
  returnedAmount?: bigint;
  settledAmount?: bigint;
  reason?: string;
  hold?: Omit<Hold, "payer">;
}

/** Returns the status after a block with timeMs, or undefined unless the record is that of a hold. */
export function findHoldStatus({ status, hold }: PaymentRecord, timeMs: bigint): HoldStatus | undefined {
  if (status === "paid" || status === "canceled") return undefined;
  return status === "reserved" && timeMs > hold!.deadlineMs ? "expired" : status;
}

/** Returns the distinct debited addresses of a settlement in order of first appearance, or else account. */
export function listAccounts(payment: Payment | undefined, account: string): string[] {
  const accounts = payment?.type === "settlement" ? payment.legs.map(({ from }) => from) : [account];
  return [...new Set(accounts.map((text) => formatAddress(parseAddress(text))))];
}

/** Returns the account to which an ID belongs. The text of addresses has the order of their bytes. */
export function findOwner(accounts: readonly string[]): string {
  return accounts.toSorted()[0]!;
}

export function computeContentsDigest(owner: string, paymentId: string, payment: Payment): Uint8Array {
  const payload =
    payment.type === "settlement"
      ? encodeList(payment.legs.map(encodeLeg).sort(Buffer.compare), (leg) => leg)
      : encodeMovement(payment);
  return computeHash(
    "paymentContents",
    parseAddress(owner),
    Uint8Array.of(OPERATION_KINDS[payment.type]),
    encodeShort("paymentId", paymentId),
    encodeShort("reference", payment.reference ?? ""),
    payment.messageDigest ?? new Uint8Array(32),
    payload,
  ).subarray(0, DIGEST_BYTES);
}

export function hasContents(
  record: PaymentRecord,
  owner: string,
  paymentId: string,
  payment: Payment,
): boolean {
  return !!record.digest && equalBytes(record.digest, computeContentsDigest(owner, paymentId, payment));
}

/** The record shares a leaf with the range of key, so a proof of that range covers it. */
export function computeRecordKey(owner: string, key: string): Uint8Array {
  return concatBytes(computeRangeKey(owner, key).subarray(0, LOCATOR_BYTES), RECORD_KEY_SUFFIX);
}

export function decodeRecord(value: Uint8Array | undefined): PaymentRecord | undefined {
  if (!value) return undefined;
  return decodeExactly(value, (reader) => {
    const [statusCode, flags] = [reader.readNumber(8), reader.readNumber(8)];
    const status = RECORD_STATUSES[statusCode];
    requireValid(
      status && flags <= (IS_DATED | HAS_RETURNS),
      `record has the undefined status ${statusCode} or flags ${flags}`,
    );
    const record: PaymentRecord = { status, height: reader.readBigInt(64) };
    if (record.status === "paid") record.digest = reader.readFixed(DIGEST_BYTES);
    if (flags & IS_DATED) {
      record.createdMs = reader.readBigInt(64);
      reader.readBigInt(64); // retained_until_ms
    }
    if (flags & HAS_RETURNS) record.returnedAmount = reader.readBigInt(128);
    if (status === "settled") record.settledAmount = reader.readBigInt(128);
    if (status === "rejected") record.reason = readReason(reader).reason;
    if (status !== "paid" && status !== "canceled") record.hold = readHoldContents(reader);
    return record;
  });
}

/** Decodes the value at POLICY_KEY. watermarkMs is the lowest creation time that a block with timeMs accepts. */
export function decodePolicy(
  value: Uint8Array | undefined,
  timeMs: bigint,
): { watermarkMs: bigint; hasOnlyRecords: boolean } {
  if (!value) return { watermarkMs: timeMs - DEFAULT_RETENTION_MS, hasOnlyRecords: false };
  return decodeExactly(value, (reader) => {
    const [retainedFromMs, minCreatedMs] = [timeMs - reader.readBigInt(64), reader.readBigInt(64)];
    return {
      watermarkMs: retainedFromMs > minCreatedMs ? retainedFromMs : minCreatedMs,
      hasOnlyRecords: reader.readNumber(8) === 1,
    };
  });
}
