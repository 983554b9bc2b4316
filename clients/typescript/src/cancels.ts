// What the account of a payment ID or an idempotency key needs to cancel it.
import { readTypedKey } from "./decoding.js";
import { decodeExactly, equalBytes, type Reader } from "./encoding.js";
import { computeHash, deriveAddress, parseAddress, type Signer } from "./keys.js";
import type { Payment } from "./operations.js";
import { computeAssetKey, computeBalanceKey } from "./state.js";

const KIND_SIGNERS = 14;
const SIGNERS_PREFIX_BYTES = 4;

/** Returns the proven value of a state key, or undefined if it is absent. */
export type StateReader = (key: Uint8Array) => Promise<Uint8Array | undefined>;

/** Returns the members of signers that belong to account, or undefined if they cannot act for it. */
export async function selectAccountSigners(
  readState: StateReader,
  account: string,
  signers: readonly Signer[],
): Promise<Signer[] | undefined> {
  const key = computeHash("stateKey", Uint8Array.of(KIND_SIGNERS), parseAddress(account));
  const value = await readState(key.fill(0xff, 0, SIGNERS_PREFIX_BYTES));
  const signerSet = value && decodeExactly(value, readSignerSet);
  const members = signers.filter(({ publicKey }) =>
    signerSet
      ? signerSet.publicKeys.some((member) => equalBytes(member, publicKey))
      : deriveAddress(publicKey) === account,
  );
  return members.length >= (signerSet?.threshold ?? 1) ? members : undefined;
}

function readSignerSet(reader: Reader): { threshold: number; publicKeys: Uint8Array[] } {
  const threshold = reader.readNumber(8);
  return { threshold, publicKeys: Array.from({ length: reader.readNumber(8) }, () => readTypedKey(reader)) };
}

/**
 * Returns an asset for a cancel, which must name one that the account has held or issues. The payer
 * of a settlement may receive an asset only in that settlement, and may have held none of its assets.
 */
export async function findCancelAsset(
  readState: StateReader,
  { account, payment }: { account: string; payment: Payment },
): Promise<number | undefined> {
  if (payment.type === "settlement")
    return findHeldAsset(readState, account, new Set(payment.legs.map((leg) => leg.assetId)));
  // A failed read is ignored, because a wrong asset only makes nodes refuse the cancel.
  if (payment.type !== "transfer") {
    const asset = await readState(computeAssetKey(payment.assetId)).catch(() => undefined);
    if (!asset || isIssuer(account, asset)) return payment.assetId;
  }
  const heldAssetId = await findHeldAsset(readState, account, [payment.assetId]).catch(() => undefined);
  return heldAssetId ?? payment.assetId;
}

/** The encoding of an asset ends with the address of its issuer. */
function isIssuer(account: string, encodedAsset: Uint8Array): boolean {
  const address = parseAddress(account);
  return equalBytes(encodedAsset.subarray(-address.length), address);
}

/** Returns an asset that account has held or issues, if possible one of preferredAssetIds. */
export async function findHeldAsset(
  readState: StateReader,
  account: string,
  preferredAssetIds: Iterable<number>,
): Promise<number | undefined> {
  for (const assetId of preferredAssetIds)
    if (await readState(computeBalanceKey(account, assetId))) return assetId;
  for (let assetId = 0; ; assetId++) {
    const asset = await readState(computeAssetKey(assetId));
    if (!asset) return undefined;
    if (isIssuer(account, asset) || (await readState(computeBalanceKey(account, assetId)))) return assetId;
  }
}
