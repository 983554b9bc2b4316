// Reads transactions back into operations.
import { bytesToHex, decodeExactly, Reader } from "./encoding.js";
import { requireValid } from "./errors.js";
import { readHoldOperation } from "./hold-formats.js";
import { readKey, SERIES_BYTES } from "./idempotency.js";
import { computeHash, encodeTypedKey, formatAddress } from "./keys.js";
import {
  HAS_KEY,
  HAS_REFERENCE,
  MAX_PAID_SERIES,
  OPERATION_KINDS,
  type Cancel,
  type Operation,
  type PaymentIdCancel,
} from "./operations.js";
import { MAX_REFERENCE_BYTES, readRecordDetails, RECORDS_VERSION, type Details } from "./record-details.js";
import { computeTransactionId, KIND_DELEGATED, readBody } from "./transaction.js";

const SIGNATURE_BYTES = 64;
const MAX_LEGS = 16;
const FORMAT_VERSIONS = {
  transfer: [1, 2, 4, 6],
  mint: [1, 4, 6],
  burn: [1, 4, 6],
  settlement: [3, 4, 6],
  cancel: [4, 6],
  setSigners: [4],
  freeze: [4],
  pause: [4],
  burnFrozen: [5],
  migrate: [6],
  reserve: [6],
  settle: [6],
  reject: [6],
  expire: [6],
  return: [6],
};

export interface DecodedTransaction {
  transactionId: string;
  /** What each signer signs. */
  digest: Uint8Array;
  genesisHash: string;
  expiryMs: bigint;
  nonce: bigint;
  publicKeys: Uint8Array[];
  /** The account for which the signers act. */
  account: string;
  /** Undefined for an operation of a validator, except an expiry, or of a later release. */
  operation?: Operation;
}

/** Takes a signed transaction or its unsigned body, and verifies no signature. Throws VerificationError. */
export function decodeTransaction(transaction: Uint8Array): DecodedTransaction {
  const reader = new Reader(transaction);
  const [{ formatVersion, kind, genesisHash, expiryMs, nonce, typedKeys, payload }, body] =
    reader.readWithEncoding(() => readBody(reader));
  requireValid(
    typedKeys.length > 0 && [0, typedKeys.length * SIGNATURE_BYTES].includes(reader.remainingByteCount),
    `transaction has ${typedKeys.length} signers and ${reader.remainingByteCount} bytes of signatures`,
  );
  const publicKeys = typedKeys.map((key) => decodeExactly(key, readTypedKey));
  const payloadReader = new Reader(payload);
  const isDelegated = kind === KIND_DELEGATED && [4, 5, 6].includes(formatVersion);
  const account = formatAddress(
    isDelegated ? payloadReader.readFixed(32) : computeHash("address", typedKeys[0]!),
  );
  const operation = isDelegated
    ? readOperation(payloadReader, payloadReader.readNumber(16), payloadReader.readNumber(8))
    : readOperation(payloadReader, formatVersion, kind);
  requireValid(
    !operation || payloadReader.remainingByteCount === 0,
    `payload has ${payloadReader.remainingByteCount} trailing bytes`,
  );
  return {
    transactionId: computeTransactionId(transaction),
    digest: computeHash("transaction", body),
    genesisHash: bytesToHex(genesisHash),
    expiryMs,
    nonce,
    publicKeys,
    account,
    operation: operation && isDelegated ? Object.assign(operation, { account }) : operation,
  };
}

export function readTypedKey(reader: Reader): Uint8Array {
  const [keyType, publicKey] = [reader.readNumber(8), Uint8Array.from(reader.readFixed(32))];
  requireValid(keyType === encodeTypedKey(publicKey)[0], `key type ${keyType} is not Ed25519`);
  return publicKey;
}

function readBoolean(reader: Reader): boolean {
  const value = reader.readNumber(8);
  requireValid(value <= 1, `boolean is ${value}, expected 0 or 1`);
  return value === 1;
}

function readDetails(reader: Reader, formatVersion: number): Details {
  if (formatVersion === RECORDS_VERSION) return readRecordDetails(reader);
  const flags = formatVersion === 4 ? reader.readNumber(8) : formatVersion === 2 ? HAS_REFERENCE : 0;
  requireValid(flags <= (HAS_KEY | HAS_REFERENCE), `flags ${flags} has an unknown bit`);
  const details: Details = {};
  if (flags & HAS_KEY) details.idempotencyKey = readKey(reader);
  if (flags & HAS_REFERENCE)
    details.reference = Buffer.from(reader.readBytes(MAX_REFERENCE_BYTES)).toString();
  return details;
}

function readOperation(reader: Reader, formatVersion: number, kind: number): Operation | undefined {
  const readAddress = () => formatAddress(reader.readFixed(32));
  const readAssetId = () => reader.readNumber(32);
  const readAmount = () => ({ assetId: readAssetId(), amount: reader.readBigInt(128) });
  const readCredit = () => ({ to: readAddress(), ...readAmount() });
  const type = (Object.keys(FORMAT_VERSIONS) as (keyof typeof FORMAT_VERSIONS)[]).find(
    (name) => OPERATION_KINDS[name] === kind && FORMAT_VERSIONS[name].includes(formatVersion),
  );
  switch (type) {
    case "transfer":
    case "mint":
      return { type, ...readCredit(), ...readDetails(reader, formatVersion) };
    case "burn":
      return { type, ...readAmount(), ...readDetails(reader, formatVersion) };
    case "settlement": {
      const legs = reader.readList(MAX_LEGS, () => ({ from: readAddress(), ...readCredit() }));
      return { type, legs, ...readDetails(reader, formatVersion) };
    }
    case "cancel": {
      const details =
        formatVersion === RECORDS_VERSION ? readRecordDetails(reader) : { idempotencyKey: readKey(reader) };
      return { type, ...({ ...details, assetId: readAssetId() } as Cancel | PaymentIdCancel) };
    }
    case "migrate": {
      const [assetId, isPartial] = [readAssetId(), readBoolean(reader)];
      return {
        type,
        assetId,
        isPartial,
        paidSeries: reader.readList(MAX_PAID_SERIES, () => bytesToHex(reader.readFixed(SERIES_BYTES))),
      };
    }
    case "setSigners": {
      const threshold = reader.readNumber(8);
      const publicKeys = Array.from({ length: reader.readNumber(8) }, () => readTypedKey(reader));
      return { type, threshold, publicKeys, assetId: readAssetId() };
    }
    case "freeze":
      return { type, holder: readAddress(), assetId: readAssetId(), isFrozen: readBoolean(reader) };
    case "pause":
      return { type, assetId: readAssetId(), isPaused: readBoolean(reader) };
    case "burnFrozen":
      return { type, proposalId: reader.readFixed(32), holder: readAddress(), ...readAmount() };
    case undefined:
      return undefined;
    default:
      return readHoldOperation(reader, type);
  }
}
