// State keys and proofs: docs/specification/state.md.
import { decodeExactly, encodeUnsigned, equalBytes, Reader } from "./encoding.js";
import { requireValid, VerificationError } from "./errors.js";
import { computeHash, parseAddress } from "./keys.js";

const KIND_BALANCE = 1;
const KIND_ASSET = 3;
const MAX_SIBLINGS = 256;
const STRIPE_BYTES = 500;
// A value has at most 524,288 bytes, which takes three groups of 7 bits.
const MAX_LENGTH_BYTES = 3;

export function computeBalanceKey(address: string, assetId: number): Uint8Array {
  return computeHash(
    "stateKey",
    Uint8Array.of(KIND_BALANCE),
    parseAddress(address),
    encodeUnsigned("assetId", assetId, 32),
  );
}

export function computeAssetKey(assetId: number): Uint8Array {
  return computeHash("stateKey", Uint8Array.of(KIND_ASSET), encodeUnsigned("assetId", assetId, 32));
}

/** Returns the value of key under a trusted stateRoot, or undefined if the key is proven absent. */
export function verifyStateProof(
  proof: Uint8Array,
  key: Uint8Array,
  stateRoot: Uint8Array,
): Uint8Array | undefined {
  return readStateProof(proof, key, stateRoot, false).value;
}

/** Is verifyStateProof that also reports whether only trustsNodeState made it accept the value. */
export function readStateProof(
  proof: Uint8Array,
  key: Uint8Array,
  stateRoot: Uint8Array,
  trustsNodeState: boolean,
): { value?: Uint8Array; isBare: boolean } {
  const { siblings, leaf } = decodeExactly(proof, (reader) => ({
    siblings: reader.readList(MAX_SIBLINGS, () => reader.readFixed(32)),
    leaf: reader.readBytes(),
  }));
  const actualRoot = siblings.reduceRight(
    (node, sibling, depth) =>
      isBitSet(key, depth)
        ? computeHash("stateNode", sibling, node)
        : computeHash("stateNode", node, sibling),
    computeLeafHash(leaf),
  );
  const isBare = !equalBytes(actualRoot, stateRoot);
  requireValid(
    !isBare || (trustsNodeState && siblings.length === 0),
    `state proof does not lead to state_root${siblings.length === 0 ? "; a token limited to accounts needs trustsNodeState" : ""}`,
  );
  return { value: findValue(leaf, key), isBare };
}

/** Returns the amount of a proven balance value. An absent balance is 0. */
/** The held amount shares a leaf with the balance at balanceKey, so a proof of that balance covers it. */
export function computeHeldKey(balanceKey: Uint8Array): Uint8Array {
  return Buffer.concat([balanceKey.subarray(0, 16), Buffer.from("held amount\x00\x00\x00\x00\x06")]);
}

export function decodeBalance(value: Uint8Array | undefined): bigint {
  return value ? new Reader(value).readBigInt(128) : 0n;
}

function isBitSet(key: Uint8Array, bitIndex: number): boolean {
  return (key[bitIndex >> 3]! & (0x80 >> (bitIndex & 7))) !== 0;
}

function computeLeafHash(leaf: Uint8Array): Uint8Array {
  const stripeHashes = [];
  for (let offset = 0; offset < leaf.length; offset += STRIPE_BYTES) {
    stripeHashes.push(computeHash("stateStripe", leaf.subarray(offset, offset + STRIPE_BYTES)));
  }
  return computeHash("stateLeaf", Buffer.concat(stripeHashes));
}

function findValue(leaf: Uint8Array, key: Uint8Array): Uint8Array | undefined {
  const reader = new Reader(leaf);
  let previousKey: Uint8Array = new Uint8Array();
  let foundValue;
  while (reader.remainingByteCount > 0) {
    const entryKey = reader.readFixed(32);
    requireValid(Buffer.compare(previousKey, entryKey) < 0, "leaf keys are not strictly increasing");
    const value = reader.readFixed(readValueLength(reader));
    if (equalBytes(entryKey, key)) foundValue = value;
    previousKey = entryKey;
  }
  return foundValue;
}

function readValueLength(reader: Reader): number {
  let length = 0;
  for (let index = 0; index < MAX_LENGTH_BYTES; index++) {
    const byte = reader.readNumber(8);
    requireValid(byte !== 0, "leaf value length is zero or not minimal");
    length |= (byte & 0x7f) << (7 * index);
    if (byte < 0x80) return length;
  }
  throw new VerificationError(`leaf value length has more than ${MAX_LENGTH_BYTES} bytes`);
}
