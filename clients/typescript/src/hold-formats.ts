// The payloads of docs/specification/holds.md.
import { createHash } from "node:crypto";
import {
  concatBytes,
  encodeBytes32,
  encodeShort,
  encodeText,
  encodeUnsigned,
  equalBytes,
  type Reader,
} from "./encoding.js";
import { requireInRange, requireValid } from "./errors.js";
import { formatAddress, parseAddress, parseRecipient } from "./keys.js";
import type { Credit, Delegation, Operation } from "./operations.js";
import {
  encodeRecordDetails,
  MAX_REFERENCE_BYTES,
  readRecordDetails,
  type Identification,
} from "./record-details.js";

const MAX_DURATION_MS = 30n * 24n * 60n * 60n * 1000n;
const MAX_AMOUNT = 2n ** 128n - 1n;
const MAX_PREIMAGE_BYTES = 255;
const HAS_RESOLVER = 1;
const HAS_HASH_LOCK = 2;

/** `to` is the payee. */
export interface HoldTerms extends Credit {
  /** The last block time at which the hold can be settled or rejected. A repetition may have another. */
  deadlineMs: bigint;
  /** From one second to 30 days. */
  durationMs: bigint;
  /** The account that settles the hold in place of the payee. Both can reject it. */
  resolver?: string;
  /** The SHA-256 of the preimage with which anyone settles the hold, and without which nobody does. */
  hashLock?: Uint8Array;
}

export interface Label {
  paymentId: string;
  reference?: string;
  messageDigest?: Uint8Array;
}

/** What a reservation has fixed. */
export interface Hold extends HoldTerms, Label {
  payer: string;
}

/** The transfer, or the settled part of the hold, that a return repays. */
export interface Original extends Label {
  amount: bigint;
}

type OwnDetails = Label & Pick<Identification, "createdMs" | "isAccountExplicit">;

export type Reserve = { type: "reserve" } & HoldTerms & OwnDetails & Delegation;

/** `to` is the payer of the original. */
export type Return = { type: "return"; original: Original; reason?: string } & Credit &
  OwnDetails &
  Delegation;

export type HoldEnding =
  | ({ type: "settle"; hold: Hold; amount: bigint; preimage?: Uint8Array } & Delegation)
  | ({ type: "reject"; hold: Hold; reason?: string } & Delegation)
  | { type: "expire"; hold: Hold };

export type HoldOperation = Reserve | HoldEnding | Return;

export const HOLD_KINDS = { reserve: 20, settle: 21, reject: 22, expire: 23, return: 24 };

export function isHoldOperation(operation: Operation): operation is HoldOperation {
  return operation.type in HOLD_KINDS;
}

export function isSameAddress(a: string, b: string): boolean {
  return equalBytes(parseAddress(a), parseAddress(b));
}

/** Returns the hold that an operation of account begins or ends. */
export function findHold(operation: Operation | undefined, account: string): Hold | undefined {
  if (operation?.type !== "reserve") return operation && "hold" in operation ? operation.hold : undefined;
  const { type: _type, account: _account, createdMs: _time, isAccountExplicit: _flag, ...hold } = operation;
  return { ...hold, payer: account };
}

function encodeAmount(name: string, amount: bigint, maximum = MAX_AMOUNT): Uint8Array {
  requireInRange(name, amount, 1, maximum);
  return encodeUnsigned(name, amount, 128);
}

function encodeCredit({ to, assetId, amount }: Credit, maxAmount?: bigint): Uint8Array {
  return concatBytes(
    parseRecipient(to),
    encodeUnsigned("assetId", assetId, 32),
    encodeAmount("amount", amount, maxAmount),
  );
}

function encodeTerms(terms: HoldTerms): Uint8Array {
  const { deadlineMs, durationMs, hashLock } = terms;
  requireInRange("durationMs", durationMs, 1000, MAX_DURATION_MS);
  requireInRange("deadlineMs", deadlineMs, 1, 2n ** 48n - 1n);
  if (hashLock?.every((byte) => byte === 0)) throw new RangeError("hashLock is empty or all zero");
  const hasResolver = terms.resolver !== undefined && !isSameAddress(terms.resolver, terms.to);
  return concatBytes(
    encodeUnsigned("deadlineMs", deadlineMs, 64),
    encodeUnsigned("durationMs", durationMs, 64),
    encodeCredit(terms),
    Uint8Array.of((hasResolver ? HAS_RESOLVER : 0) | (hashLock ? HAS_HASH_LOCK : 0)),
    ...(hasResolver ? [parseRecipient(terms.resolver!)] : []),
    ...(hashLock ? [encodeBytes32("hashLock", hashLock)] : []),
  );
}

function encodeLabel({ paymentId, reference, messageDigest }: Label): Uint8Array {
  return encodeRecordDetails({ paymentId, reference, messageDigest });
}

export function encodeHold(hold: Hold): Uint8Array {
  return concatBytes(parseAddress(hold.payer), encodeTerms(hold), encodeLabel(hold));
}

function encodeReason(reason = ""): Uint8Array {
  requireInRange("byte length of reason", encodeText("reason", reason).length, 0, MAX_REFERENCE_BYTES);
  return encodeShort("reason", reason);
}

function encodePreimage({ hashLock }: Hold, preimage: Uint8Array = new Uint8Array()): Uint8Array {
  requireInRange(
    "byte length of preimage",
    preimage.length,
    hashLock ? 1 : 0,
    hashLock ? MAX_PREIMAGE_BYTES : 0,
  );
  if (hashLock && !equalBytes(createHash("sha256").update(preimage).digest(), hashLock))
    throw new RangeError("the preimage does not match the hash lock");
  return concatBytes(Uint8Array.of(preimage.length), preimage);
}

/** Throws for an operation that a node would refuse as malformed whatever its account; see requireHoldRole. */
export function encodeHoldOperation(operation: HoldOperation): Uint8Array {
  switch (operation.type) {
    case "reserve":
      return concatBytes(encodeTerms(operation), encodeRecordDetails(operation));
    case "settle":
      return concatBytes(
        encodeHold(operation.hold),
        encodeAmount("amount", operation.amount, operation.hold.amount),
        encodePreimage(operation.hold, operation.preimage),
      );
    case "reject":
      return concatBytes(encodeHold(operation.hold), encodeReason(operation.reason));
    case "expire":
      return encodeHold(operation.hold);
    case "return":
      return concatBytes(
        encodeCredit(operation, operation.original.amount),
        encodeAmount("original.amount", operation.original.amount),
        encodeLabel(operation.original),
        encodeReason(operation.reason),
        encodeRecordDetails(operation),
      );
  }
}

/** Throws unless account may perform operation. */
export function requireHoldRole(operation: HoldOperation, account: string): void {
  if (operation.type === "expire") return;
  if (operation.type === "reserve" || operation.type === "return") {
    const others = [
      operation.to,
      ...("resolver" in operation && operation.resolver ? [operation.resolver] : []),
    ];
    if (others.some((other) => isSameAddress(other, account)))
      throw new RangeError(
        `account ${account} cannot be the recipient or resolver of its own ${operation.type}`,
      );
    return;
  }
  const { to, resolver = to, hashLock, amount } = operation.hold;
  if (hashLock && operation.type === "settle" && operation.amount === amount) return;
  const permitted = hashLock ? [to] : operation.type === "settle" ? [resolver] : [to, resolver];
  if (!permitted.some((address) => isSameAddress(address, account)))
    throw new RangeError(
      `only ${permitted.join(" or ")} can ${operation.type} this hold so, and the account is ${account}`,
    );
}

function readCredit(reader: Reader): Credit {
  return {
    to: formatAddress(reader.readFixed(32)),
    assetId: reader.readNumber(32),
    amount: reader.readBigInt(128),
  };
}

function readTerms(reader: Reader): HoldTerms {
  const terms: HoldTerms = {
    deadlineMs: reader.readBigInt(64),
    durationMs: reader.readBigInt(64),
    ...readCredit(reader),
  };
  const options = reader.readNumber(8);
  requireValid(options <= (HAS_RESOLVER | HAS_HASH_LOCK), `options ${options} has an unknown bit`);
  if (options & HAS_RESOLVER) terms.resolver = formatAddress(reader.readFixed(32));
  if (options & HAS_HASH_LOCK) terms.hashLock = Uint8Array.from(reader.readFixed(32));
  return terms;
}

function readDetailsWithId(reader: Reader): OwnDetails {
  const { paymentId, ...details } = readRecordDetails(reader);
  requireValid(paymentId, "a hold or a return lacks a payment ID");
  return { paymentId, ...details };
}

/** Reads a hold without its payer, as a record has it. */
export function readHoldContents(reader: Reader): Omit<Hold, "payer"> {
  return { ...readTerms(reader), ...readDetailsWithId(reader) };
}

export function readReason(reader: Reader): { reason?: string } {
  const reason = reader.readShort();
  return reason ? { reason } : {};
}

export function readHoldOperation(reader: Reader, type: HoldOperation["type"]): HoldOperation {
  if (type === "reserve") return { type, ...readHoldContents(reader) };
  if (type === "return") {
    const [credit, amount] = [readCredit(reader), reader.readBigInt(128)];
    const original = { amount, ...readDetailsWithId(reader) };
    return { type, ...credit, original, ...readReason(reader), ...readDetailsWithId(reader) };
  }
  const hold = { payer: formatAddress(reader.readFixed(32)), ...readHoldContents(reader) };
  if (type === "expire") return { type, hold };
  if (type === "reject") return { type, hold, ...readReason(reader) };
  const [amount, preimage] = [
    reader.readBigInt(128),
    Uint8Array.from(reader.readFixed(reader.readNumber(8))),
  ];
  return { type, hold, amount, ...(preimage.length > 0 && { preimage }) };
}
