// The transaction envelope.
import { randomBytes } from "node:crypto";
import {
  bytesToHex,
  concatBytes,
  encodeBytes,
  encodeBytes32,
  encodeUnsigned,
  hexToBytes,
  Reader,
} from "./encoding.js";
import { requireInRange } from "./errors.js";
import { isHoldOperation, requireHoldRole } from "./hold-formats.js";
import {
  computeHash,
  deriveAddress,
  encodeTypedKey,
  formatAddress,
  parseAddress,
  selectAccount,
  type Signer,
} from "./keys.js";
import { encodePayload, getFormatVersion, OPERATION_KINDS, type Operation } from "./operations.js";

export const DEFAULT_VALIDITY_MS = 120_000;
const MAX_TRANSACTION_BYTES = 131_072;
export const KIND_DELEGATED = 10;

export interface SigningOptions {
  /** In hexadecimal. */
  genesisHash: string;
  /** Unix milliseconds; by default two minutes from now by the local clock. */
  expiryMs?: bigint;
  /** Random by default. */
  nonce?: bigint;
}

/** Returns the signed bytes, without network access. A settlement's signers may be in any order. */
export async function signTransaction(
  operation: Operation,
  signers: readonly Signer[],
  options: SigningOptions,
): Promise<Uint8Array> {
  const { format, payload, orderedSigners } = prepareEnvelope(operation, signers);
  const body = concatBytes(
    format,
    encodeBytes32("genesisHash", hexToBytes(options.genesisHash)),
    encodeUnsigned("expiryMs", options.expiryMs ?? Date.now() + DEFAULT_VALIDITY_MS, 64),
    encodeUnsigned("nonce", options.nonce ?? randomBytes(8).readBigUInt64BE(), 64),
    Uint8Array.of(orderedSigners.length),
    ...orderedSigners.map((signer) => encodeTypedKey(signer.publicKey)),
    encodeBytes(payload),
  );
  const digest = computeHash("transaction", body);
  return concatBytes(
    body,
    ...(await Promise.all(orderedSigners.map((signer) => signer.signDigest(digest, body)))),
  );
}

function prepareEnvelope(operation: Operation, signers: readonly Signer[]) {
  const format = encodeFormat(getFormatVersion(operation), OPERATION_KINDS[operation.type]);
  const payload = encodePayload(operation);
  if (isHoldOperation(operation))
    requireHoldRole(
      operation,
      selectAccount("account" in operation ? operation.account : undefined, signers),
    );
  if (!("account" in operation) || operation.account === undefined)
    return { format, payload, orderedSigners: orderSigners(operation, signers) };
  requireInRange("signer count", signers.length, 1, 16);
  return {
    format: encodeFormat(Math.max(4, getFormatVersion(operation)), KIND_DELEGATED),
    payload: concatBytes(parseAddress(operation.account), format, payload),
    orderedSigners: signers,
  };
}

function encodeFormat(version: number, kind: number): Uint8Array {
  return concatBytes(encodeUnsigned("formatVersion", version, 16), Uint8Array.of(kind));
}

function orderSigners(operation: Operation, signers: readonly Signer[]): readonly Signer[] {
  if (operation.type !== "settlement") {
    if (signers.length !== 1)
      throw new RangeError(`${operation.type} has ${signers.length} signers, expected 1`);
    return signers;
  }
  const senders = new Set(operation.legs.map((leg) => formatAddress(parseAddress(leg.from))));
  return [...senders].map((sender) => {
    const signer = signers.find((candidate) => deriveAddress(candidate.publicKey) === sender);
    if (!signer) throw new RangeError(`signers lacks the key of sender ${sender}`);
    return signer;
  });
}

export function readBody(reader: Reader) {
  return {
    formatVersion: reader.readNumber(16),
    kind: reader.readNumber(8),
    genesisHash: reader.readFixed(32),
    expiryMs: reader.readBigInt(64),
    nonce: reader.readBigInt(64),
    typedKeys: Array.from({ length: reader.readNumber(8) }, () => reader.readFixed(33)),
    payload: reader.readBytes(),
  };
}

/** Returns the hexadecimal ID of a signed transaction of any format. */
export function computeTransactionId(transaction: Uint8Array): string {
  requireInRange("transaction length", transaction.length, 1, MAX_TRANSACTION_BYTES);
  const reader = new Reader(transaction);
  const [{ expiryMs }, body] = reader.readWithEncoding(() => readBody(reader));
  return bytesToHex(concatBytes(encodeUnsigned("expiryMs", expiryMs, 64), computeHash("transaction", body)));
}

export function getExpiryMs(transactionId: string): bigint {
  return new Reader(hexToBytes(transactionId)).readBigInt(64);
}

export function computeProposalId(transactionId: string): Uint8Array {
  return computeHash("proposalId", hexToBytes(transactionId));
}
