// The RecordDetails of docs/specification/payment-records.md.
import {
  concatBytes,
  encodeBytes32,
  encodeShort,
  encodeText,
  encodeUnsigned,
  type Reader,
} from "./encoding.js";
import { requireInRange, requireValid } from "./errors.js";
import { encodeKey, readKey, validatePaymentId } from "./idempotency.js";

export const RECORDS_VERSION = 6;
export const MAX_REFERENCE_BYTES = 140;

const HAS_ID = 1;
const HAS_KEY = 2;
const HAS_REFERENCE = 4;
const HAS_MESSAGE_DIGEST = 8;
const HAS_CREATION_TIME = 16;
const HAS_EXPLICIT_ACCOUNT = 32;

/** What identifies a payment or its cancel. */
export interface Identification {
  /** `SERIES:INDEX`. Of the paying account's payments with one key, at most one succeeds. */
  idempotencyKey?: string;
  /** Needs protocol version 6. Client.payOnce and Client.cancelPayment take it as an argument instead. */
  paymentId?: string;
  /**
   * Lets the ledger prune the record of the ID after its retention. Take it from the payment's source, never
   * from a clock: a repetition with a later time, or with none, would then pay again.
   */
  createdMs?: bigint;
  /**
   * Selects the format of version 6 for idempotencyKey, which an account needs after its migration.
   * Client.signTransaction sets it by default once that version is active.
   */
  hasRecordFormat?: boolean;
  /** States that the signer's own account is meant. Setting `account` states that too. */
  isAccountExplicit?: boolean;
}

export interface Details extends Identification {
  reference?: string;
  /** The 32-byte hash of a message that is not on the ledger. It needs protocol version 6. */
  messageDigest?: Uint8Array;
}

export function needsRecordFormat(details: Details): boolean {
  const { paymentId, createdMs, messageDigest, hasRecordFormat } = details;
  return !!hasRecordFormat || [paymentId, createdMs, messageDigest].some((field) => field !== undefined);
}

/** Throws for details that a node would refuse as malformed. */
export function encodeRecordDetails(details: Details): Uint8Array {
  const { paymentId, idempotencyKey, reference, messageDigest, createdMs } = details;
  if ((paymentId === undefined) === (idempotencyKey === undefined))
    throw new RangeError(
      "a payment or cancel of version 6 needs exactly one of paymentId and idempotencyKey",
    );
  let flags = details.isAccountExplicit ? HAS_EXPLICIT_ACCOUNT : 0;
  const fields: Uint8Array[] = [];
  const addField = (flag: number, field: Uint8Array): void => {
    flags |= flag;
    fields.push(field);
  };
  if (paymentId !== undefined) addField(HAS_ID, encodeShort("paymentId", validatePaymentId(paymentId)));
  if (idempotencyKey !== undefined) addField(HAS_KEY, encodeKey(idempotencyKey));
  if (reference !== undefined) {
    requireInRange(
      "byte length of reference",
      encodeText("reference", reference).length,
      1,
      MAX_REFERENCE_BYTES,
    );
    addField(HAS_REFERENCE, encodeShort("reference", reference));
  }
  if (messageDigest !== undefined) {
    addField(HAS_MESSAGE_DIGEST, encodeBytes32("messageDigest", messageDigest));
    if (messageDigest.every((byte) => byte === 0)) throw new RangeError("messageDigest is all zero");
  }
  if (createdMs !== undefined) {
    if (paymentId === undefined) throw new RangeError("createdMs needs a paymentId");
    addField(HAS_CREATION_TIME, encodeUnsigned("createdMs", createdMs, 64));
    requireInRange("createdMs", createdMs, 1, 2n ** 64n - 1n);
  }
  return concatBytes(Uint8Array.of(flags), ...fields);
}

export function readRecordDetails(reader: Reader): Details {
  const flags = reader.readNumber(8);
  requireValid(flags < 2 * HAS_EXPLICIT_ACCOUNT, `flags ${flags} has an unknown bit`);
  requireValid(
    !(flags & HAS_ID) !== !(flags & HAS_KEY),
    `flags ${flags} has both or neither of an ID and a key`,
  );
  const details: Details =
    flags & HAS_ID
      ? { paymentId: reader.readShort() }
      : { idempotencyKey: readKey(reader), hasRecordFormat: true };
  if (flags & HAS_REFERENCE) details.reference = reader.readShort();
  if (flags & HAS_MESSAGE_DIGEST) details.messageDigest = Uint8Array.from(reader.readFixed(32));
  if (flags & HAS_CREATION_TIME) details.createdMs = reader.readBigInt(64);
  if (flags & HAS_EXPLICIT_ACCOUNT) details.isAccountExplicit = true;
  return details;
}
