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
import { parseAddress } from "./keys.js";

export interface AssetAmount {
  assetId: number;
  /** A count of the asset's smallest unit. */
  amount: bigint;
}

export interface Credit extends AssetAmount {
  to: string;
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
  | ({ type: "setParameters" } & NetworkParameters);

export type Operation =
  | ({ type: "transfer"; reference?: string } & Credit)
  | ({ type: "mint" } & Credit)
  | ({ type: "burn" } & AssetAmount)
  | { type: "signal"; counter: bigint; versions: SignaledVersion[] }
  | { type: "propose"; actions: Action[] }
  | { type: "approve" | "withdraw"; proposalId: Uint8Array }
  | { type: "settlement"; legs: SettlementLeg[] };

export const OPERATION_KINDS = {
  transfer: 1,
  mint: 2,
  burn: 3,
  signal: 4,
  propose: 5,
  approve: 6,
  withdraw: 7,
  settlement: 8,
};

export function getFormatVersion(operation: Operation): number {
  if (operation.type === "settlement") return 3;
  return operation.type === "transfer" && operation.reference !== undefined ? 2 : 1;
}

/** Throws for an operation that a node would refuse as malformed. */
export function encodePayload(operation: Operation): Uint8Array {
  switch (operation.type) {
    case "transfer":
      if (operation.reference === undefined) return encodeCredit(operation);
      return concatBytes(encodeCredit(operation), encodeReference(operation.reference));
    case "mint":
      return encodeCredit(operation);
    case "burn":
      return encodeAssetAmount(operation);
    case "signal":
      return concatBytes(
        encodeUnsigned("counter", operation.counter, 64),
        encodeVersions(operation.versions),
      );
    case "propose":
      requireInRange("action count", operation.actions.length, 1, 256);
      return encodeList(operation.actions, (action) => concatBytes(...encodeActionFields(action)));
    case "approve":
    case "withdraw":
      return encodeBytes32("proposalId", operation.proposalId);
    case "settlement":
      requireInRange("leg count", operation.legs.length, 2, 16);
      return encodeList(operation.legs, (leg) => concatBytes(parseAddress(leg.from), encodeCredit(leg)));
  }
}

function encodeAssetAmount({ assetId, amount }: AssetAmount): Uint8Array {
  requireInRange("amount", amount, 1, 2n ** 128n - 1n);
  return concatBytes(encodeUnsigned("assetId", assetId, 32), encodeUnsigned("amount", amount, 128));
}

function encodeCredit(credit: Credit): Uint8Array {
  return concatBytes(parseAddress(credit.to), encodeAssetAmount(credit));
}

function encodeReference(reference: string): Uint8Array {
  const bytes = encodeText("reference", reference);
  requireInRange("byte length of reference", bytes.length, 1, 140);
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
        parseAddress(action.issuer),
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
