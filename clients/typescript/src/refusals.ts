// Proofs that no node can have admitted a transaction.
import type { Header } from "./blocks.js";
import { decodeTransaction } from "./decoding.js";
import { equalBytes, hexToBytes, Reader } from "./encoding.js";
import { VerificationError } from "./errors.js";
import { encodeHold } from "./hold-formats.js";
import { deriveKeyOfId } from "./idempotency.js";
import { computeHash, formatAddress, isValidSignature, parseAddress } from "./keys.js";
import { OPERATION_KINDS } from "./operations.js";
import { computeRecordKey, decodeRecord } from "./records.js";
import { computeAssetKey, computeBalanceKey } from "./state.js";
import { readBody } from "./transaction.js";

/** The last protocol version whose payloads readDebits knows. */
const MAX_FORMAT_VERSION = 6;
const SIGNATURE_BYTES = 64;
const ASSET_TABLE_OFFSET = 4;
const ASSET_TABLE_BYTES = 36;

/** Returns the proven value of a key, in a state that is no older than any verified header. */
export type StateReader = (key: Uint8Array) => Promise<{ value?: Uint8Array; header: Header }>;

/** Returns whether the bytes alone prove the refusal with code. */
export function hasInvalidBytes(transaction: Uint8Array, code: string, genesisHash: string): boolean {
  let decoded;
  try {
    decoded = decodeTransaction(transaction);
  } catch (error) {
    return error instanceof VerificationError;
  }
  const reader = new Reader(transaction);
  const body = readBody(reader);
  if (reader.remainingByteCount === 0) return true; // It has no signatures.
  if (code === "wrong_network") return !equalBytes(body.genesisHash, hexToBytes(genesisHash));
  return (
    code === "invalid_signature" &&
    decoded.publicKeys.some(
      (key) => !isValidSignature(key, decoded.digest, reader.readFixed(SIGNATURE_BYTES)),
    )
  );
}

/** Returns whether every state from `start` through `end` refuses the transaction. */
export async function proveRefusal(
  transaction: Uint8Array,
  code: string,
  { start, end }: { start?: Header; end: Header },
  readState: StateReader,
): Promise<boolean> {
  const body = readBody(new Reader(transaction));
  // Versions, assets and balance entries are never removed, so only an issuer depends on `start`.
  if (code === "feature_not_active") return end.nextVersion < body.formatVersion;
  if (code !== "unknown_asset" && code !== "unknown_sender") return false;
  const { account, operation } = decodeTransaction(transaction);
  if (code === "unknown_sender" && operation && "hold" in operation) {
    // Had a copy ended the hold, its record would be retained beyond the copy's expiry.
    const { hold } = operation;
    const stored = decodeRecord(
      (await readState(computeRecordKey(hold.payer, deriveKeyOfId(hold.paymentId)))).value,
    )?.hold;
    return !stored || !equalBytes(encodeHold({ payer: hold.payer, ...stored }), encodeHold(hold));
  }
  const debits =
    operation?.type === "reserve" || operation?.type === "return"
      ? [{ account: parseAddress(account), assetId: operation.assetId }]
      : readDebits(body);
  if (!debits[0]) return false;
  if (code === "unknown_asset")
    return !(await readState(computeAssetKey(Math.max(...debits.map(({ assetId }) => assetId))))).value;
  if (body.kind === OPERATION_KINDS.mint || body.kind === OPERATION_KINDS.burn) {
    const { value, header } = await readState(computeAssetKey(debits[0].assetId));
    const hasOtherIssuer = !!value && !equalBytes(value.subarray(-32), debits[0].account);
    return hasOtherIssuer && equalBytes(getAssetTable(start), getAssetTable(header));
  }
  for (const { account, assetId } of debits)
    if ((await readState(computeBalanceKey(formatAddress(account), assetId))).value) return false;
  return true;
}

/** Returns no bytes before protocol version 4, when an existing asset cannot change. */
function getAssetTable(header?: Header): Uint8Array {
  return (
    header?.extension.subarray(ASSET_TABLE_OFFSET, ASSET_TABLE_OFFSET + ASSET_TABLE_BYTES) ?? new Uint8Array()
  );
}

/** Returns the paying or issuing account and the asset of each leg. Other operations have none. */
function readDebits({ formatVersion, kind, typedKeys, payload }: ReturnType<typeof readBody>) {
  if (formatVersion > MAX_FORMAT_VERSION || !typedKeys[0]) return [];
  const reader = new Reader(payload);
  const readDebit = (account: Uint8Array) => {
    if (kind !== OPERATION_KINDS.burn) reader.readFixed(32); // recipient
    return { account, assetId: reader.readNumber(32), amount: reader.readBigInt(128) };
  };
  if (kind === OPERATION_KINDS.settlement) return reader.readList(16, () => readDebit(reader.readFixed(32)));
  const { transfer, mint, burn } = OPERATION_KINDS;
  return [transfer, mint, burn].includes(kind) ? [readDebit(computeHash("address", typedKeys[0]))] : [];
}
