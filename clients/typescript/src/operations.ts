// The payloads of docs/specification/transactions.md. Addresses are in text form.
import {
  concatBytes,
  encodeBytes,
  encodeBytes32,
  encodeList,
  encodeShort,
  encodeText,
  encodeUnsigned,
} from "./encoding.js";
import { requireInRange } from "./errors.js";
import { encodeHoldOperation, HOLD_KINDS, isHoldOperation, type HoldOperation } from "./hold-formats.js";
import { encodeKey, SERIES_BYTES } from "./idempotency.js";
import { deriveAddress, encodeTypedKey, parseAddress, parseRecipient } from "./keys.js";
import {
  encodeRecordDetails,
  MAX_REFERENCE_BYTES,
  needsRecordFormat,
  RECORDS_VERSION,
  type Details,
  type Identification,
} from "./record-details.js";

export interface AssetAmount {
  assetId: number;
  /** A count of the asset's smallest unit. */
  amount: bigint;
}

export interface Credit extends AssetAmount {
  to: string;
}

export interface FrozenAmount extends AssetAmount {
  holder: string;
}

export interface SettlementLeg extends Credit {
  from: string;
}

export interface SignaledVersion {
  version: number;
  rulesDigest: Uint8Array;
}

export interface Asset {
  code: string;
  scale: number;
  issuer: string;
}

export interface NetworkParameters {
  networkName: string;
  blockIntervalMs: bigint;
  /** In seconds, or before protocol version 6 in blocks. */
  activationDelay: bigint;
  readinessNumerator: bigint;
  readinessDenominator: bigint;
  proposalLifetimeMs: bigint;
}

export type Action =
  | { type: "addValidator"; publicKey: Uint8Array; power: bigint; operator: string }
  | { type: "removeValidator"; publicKey: Uint8Array }
  | { type: "setPower"; publicKey: Uint8Array; power: bigint }
  | { type: "rotateKey"; oldKey: Uint8Array; newKey: Uint8Array }
  | ({ type: "addAsset" } & Asset)
  | { type: "setIssuer"; assetId: number; issuer: string }
  | ({ type: "authorizeBurn" } & FrozenAmount)
  | { type: "setPaymentRetention"; retentionMs: bigint }
  | { type: "setRegion"; publicKey: Uint8Array; region: string }
  | { type: "setPreferredRegions"; regions: string[] }
  | { type: "setActivationTime"; version: number; notBeforeMs: bigint }
  | ({ type: "setParameters" } & NetworkParameters);

export interface Delegation {
  /** The account for which the signers act, if not their own. In a settlement, that of the first leg. */
  account?: string;
}

export type Payment = Delegation &
  (
    | ({ type: "transfer" | "mint" } & Credit)
    | ({ type: "burn" } & AssetAmount)
    | { type: "settlement"; legs: SettlementLeg[] }
  ) &
  Details;

export interface Cancel extends Delegation, Pick<Identification, "hasRecordFormat" | "isAccountExplicit"> {
  idempotencyKey: string;
  /** Any asset that the account has held or issues. */
  assetId: number;
}

/** Closes a payment ID, from protocol version 6. */
export interface PaymentIdCancel extends Omit<Cancel, "idempotencyKey">, Pick<Identification, "createdMs"> {
  paymentId: string;
  idempotencyKey?: undefined;
}

/** One transaction of Client.migrateAccount. */
export interface Migration extends Delegation {
  /** Any asset that the account has held or issues. */
  assetId: number;
  /** Only closes the IDs, because a later transaction lists more. */
  isPartial: boolean;
  /** The hexadecimal series of the keys of IDs that release 4 has paid, in any order. */
  paidSeries: string[];
}

export interface SignerChange extends Delegation {
  /** In any order. */
  publicKeys: Uint8Array[];
  threshold: number;
  /** Any asset that the account has held or issues. */
  assetId: number;
}

export type Operation =
  | Payment
  | HoldOperation
  | ({ type: "setSigners" } & SignerChange)
  | ({ type: "freeze"; holder: string; assetId: number; isFrozen: boolean } & Delegation)
  | ({ type: "pause"; assetId: number; isPaused: boolean } & Delegation)
  | ({ type: "burnFrozen"; proposalId: Uint8Array } & FrozenAmount & Delegation)
  | ({ type: "cancel" } & (Cancel | PaymentIdCancel))
  | ({ type: "migrate" } & Migration)
  | { type: "signal"; counter: bigint; versions: SignaledVersion[] }
  | { type: "propose"; actions: Action[] }
  | { type: "approve" | "withdraw"; proposalId: Uint8Array };

export const OPERATION_KINDS = {
  transfer: 1,
  mint: 2,
  burn: 3,
  signal: 4,
  propose: 5,
  approve: 6,
  withdraw: 7,
  settlement: 8,
  cancel: 9,
  setSigners: 11,
  freeze: 12,
  pause: 13,
  burnFrozen: 17,
  migrate: 18,
  ...HOLD_KINDS,
};

export const MAX_PAID_SERIES = 256;
export const HAS_KEY = 1;
export const HAS_REFERENCE = 2;

function isBurnAction({ type }: Action): boolean {
  return type === "authorizeBurn";
}

export function isPayment(operation: Operation): operation is Payment {
  return ["transfer", "mint", "burn", "settlement"].includes(operation.type);
}

function isVersion6Action({ type }: Action): boolean {
  return ["setPaymentRetention", "setRegion", "setPreferredRegions", "setActivationTime"].includes(type);
}

/** Returns the oldest protocol version that can carry the operation. */
export function getFormatVersion(operation: Operation): number {
  if (operation.type === "migrate" || isHoldOperation(operation)) return RECORDS_VERSION;
  if ((isPayment(operation) || operation.type === "cancel") && needsRecordFormat(operation))
    return RECORDS_VERSION;
  if (operation.type === "propose" && operation.actions.some(isVersion6Action)) return RECORDS_VERSION;
  if (operation.type === "burnFrozen") return 5;
  if (operation.type === "propose" && operation.actions.some(isBurnAction)) return 5;
  if (OPERATION_KINDS[operation.type] >= OPERATION_KINDS.cancel) return 4;
  if (operation.type === "propose" && operation.actions.some(({ type }) => type === "setIssuer")) return 4;
  if ("idempotencyKey" in operation && operation.idempotencyKey !== undefined) return 4;
  if ("reference" in operation && operation.reference !== undefined)
    return operation.type === "transfer" ? 2 : 4;
  return operation.type === "settlement" ? 3 : 1;
}

/** Throws for an operation that a node would refuse as malformed. */
export function encodePayload(operation: Operation): Uint8Array {
  if (isHoldOperation(operation)) return encodeHoldOperation(operation);
  switch (operation.type) {
    case "transfer":
    case "mint":
    case "burn":
    case "settlement":
      return concatBytes(encodeMovement(operation), ...encodeDetails(operation));
    case "cancel":
      return concatBytes(
        encodeCanceledIdentifier(operation),
        encodeUnsigned("assetId", operation.assetId, 32),
      );
    case "migrate":
      return encodeMigration(operation);
    case "setSigners":
      return encodeSignerChange(operation);
    case "freeze":
      return concatBytes(
        parseAddress(operation.holder),
        encodeRestriction(operation.assetId, operation.isFrozen),
      );
    case "pause":
      return encodeRestriction(operation.assetId, operation.isPaused);
    case "burnFrozen":
      return concatBytes(encodeBytes32("proposalId", operation.proposalId), encodeFrozenAmount(operation));
    case "signal":
      return concatBytes(
        encodeUnsigned("counter", operation.counter, 64),
        encodeVersions(operation.versions),
      );
    case "propose":
      requireInRange("action count", operation.actions.length, 1, 256);
      if (operation.actions.some(isBurnAction) && !operation.actions.every(isBurnAction))
        throw new RangeError("actions mixes burns with other actions");
      return encodeList(operation.actions, (action) => concatBytes(...encodeActionFields(action)));
    case "approve":
    case "withdraw":
      return encodeBytes32("proposalId", operation.proposalId);
  }
}

function encodeCanceledIdentifier(cancel: Cancel | PaymentIdCancel): Uint8Array {
  if (!needsRecordFormat(cancel)) return encodeKey(cancel.idempotencyKey!);
  return encodeRecordDetails({ ...cancel, reference: undefined, messageDigest: undefined });
}

function encodeMigration({ assetId, isPartial, paidSeries }: Migration): Uint8Array {
  const distinctSeries = [...new Set(paidSeries.map((series) => series.toLowerCase()))].sort();
  requireInRange("series count", distinctSeries.length, Number(isPartial), MAX_PAID_SERIES);
  const list = encodeList(distinctSeries, (series) => encodeKey(`${series}:0`).subarray(0, SERIES_BYTES));
  return concatBytes(encodeUnsigned("assetId", assetId, 32), Uint8Array.of(Number(isPartial)), list);
}

function encodeSignerChange({ publicKeys, threshold, assetId }: SignerChange): Uint8Array {
  requireInRange("key count", publicKeys.length, 1, 16);
  requireInRange("threshold", threshold, 1, publicKeys.length);
  // deriveAddress rejects a key for which anyone or nobody can sign.
  if (new Set(publicKeys.map(deriveAddress)).size < publicKeys.length)
    throw new RangeError("publicKeys repeats a key");
  const keys = publicKeys.map(encodeTypedKey).sort(Buffer.compare);
  return concatBytes(Uint8Array.of(threshold, keys.length), ...keys, encodeUnsigned("assetId", assetId, 32));
}

function encodeRestriction(assetId: number, isRestricted: boolean): Uint8Array {
  if (typeof isRestricted !== "boolean") throw new TypeError("isFrozen or isPaused is not a boolean");
  return concatBytes(encodeUnsigned("assetId", assetId, 32), Uint8Array.of(Number(isRestricted)));
}

/** Returns the payload without key and reference. */
export function encodeMovement(payment: Payment): Uint8Array {
  if (payment.type === "burn") return encodeAssetAmount(payment);
  if (payment.type !== "settlement") return encodeCredit(payment);
  requireInRange("leg count", payment.legs.length, 2, 16);
  return encodeList(payment.legs, encodeLeg);
}

export function encodeLeg(leg: SettlementLeg): Uint8Array {
  return concatBytes(parseAddress(leg.from), encodeCredit(leg));
}

function encodeDetails(payment: Payment): Uint8Array[] {
  // A settlement always names its accounts.
  if (needsRecordFormat(payment))
    return [
      encodeRecordDetails(payment.type === "settlement" ? { ...payment, isAccountExplicit: false } : payment),
    ];
  const key = payment.idempotencyKey === undefined ? [] : [encodeKey(payment.idempotencyKey)];
  const reference = payment.reference === undefined ? [] : [encodeReference(payment.reference)];
  if (getFormatVersion(payment) < 4) return reference;
  return [Uint8Array.of(key.length * HAS_KEY + reference.length * HAS_REFERENCE), ...key, ...reference];
}

function encodeAssetAmount({ assetId, amount }: AssetAmount): Uint8Array {
  requireInRange("amount", amount, 1, 2n ** 128n - 1n);
  return concatBytes(encodeUnsigned("assetId", assetId, 32), encodeUnsigned("amount", amount, 128));
}

function encodeCredit(credit: Credit): Uint8Array {
  return concatBytes(parseRecipient(credit.to), encodeAssetAmount(credit));
}

function encodeFrozenAmount(frozen: FrozenAmount): Uint8Array {
  return concatBytes(parseAddress(frozen.holder), encodeAssetAmount(frozen));
}

function encodeReference(reference: string): Uint8Array {
  const bytes = encodeText("reference", reference);
  requireInRange("byte length of reference", bytes.length, 1, MAX_REFERENCE_BYTES);
  return encodeBytes(bytes);
}

function encodeVersions(versions: SignaledVersion[]): Uint8Array {
  requireInRange("version count", versions.length, 0, 256);
  let previousVersion = 0;
  return encodeList(versions, ({ version, rulesDigest }) => {
    requireInRange("version", version, previousVersion + 1, 0xffff);
    previousVersion = version;
    return concatBytes(encodeUnsigned("version", version, 16), encodeBytes32("rulesDigest", rulesDigest));
  });
}

function encodeActionFields(action: Action): Uint8Array[] {
  switch (action.type) {
    case "addValidator":
      return [
        Uint8Array.of(1),
        encodeBytes32("publicKey", action.publicKey),
        encodeUnsigned("power", action.power, 64),
        encodeShort("operator", action.operator),
      ];
    case "removeValidator":
      return [Uint8Array.of(2), encodeBytes32("publicKey", action.publicKey)];
    case "setPower":
      return [
        Uint8Array.of(3),
        encodeBytes32("publicKey", action.publicKey),
        encodeUnsigned("power", action.power, 64),
      ];
    case "rotateKey":
      return [
        Uint8Array.of(4),
        encodeBytes32("oldKey", action.oldKey),
        encodeBytes32("newKey", action.newKey),
      ];
    case "addAsset":
      return [
        Uint8Array.of(5),
        encodeShort("code", action.code),
        encodeUnsigned("scale", action.scale, 8),
        parseRecipient(action.issuer),
      ];
    case "setIssuer":
      return [Uint8Array.of(8), encodeUnsigned("assetId", action.assetId, 32), parseRecipient(action.issuer)];
    case "authorizeBurn":
      return [Uint8Array.of(9), encodeFrozenAmount(action)];
    case "setPaymentRetention":
      return [Uint8Array.of(10), encodeUnsigned("retentionMs", action.retentionMs, 64)];
    case "setRegion":
      return [
        Uint8Array.of(11),
        encodeBytes32("publicKey", action.publicKey),
        encodeShort("region", action.region),
      ];
    case "setPreferredRegions":
      requireInRange("region count", action.regions.length, 0, 8);
      return [Uint8Array.of(12), encodeList(action.regions, (region) => encodeShort("region", region))];
    case "setActivationTime":
      return [
        Uint8Array.of(13),
        encodeUnsigned("version", action.version, 16),
        encodeUnsigned("notBeforeMs", action.notBeforeMs, 64),
      ];
    case "setParameters":
      return [
        Uint8Array.of(6),
        encodeShort("networkName", action.networkName),
        encodeUnsigned("blockIntervalMs", action.blockIntervalMs, 64),
        encodeUnsigned("activationDelay", action.activationDelay, 64),
        encodeUnsigned("readinessNumerator", action.readinessNumerator, 64),
        encodeUnsigned("readinessDenominator", action.readinessDenominator, 64),
        encodeUnsigned("proposalLifetimeMs", action.proposalLifetimeMs, 64),
      ];
  }
}
