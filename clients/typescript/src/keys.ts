// Hashes, signatures and addresses.
import { createPrivateKey } from "node:crypto";
import { crc32 } from "node:zlib";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, encodeBytes32, encodeUnsigned, hexToBytes } from "./encoding.js";

const DOMAINS = {
  address: 1,
  transaction: 2,
  header: 3,
  result: 5,
  receiptsNode: 6,
  vote: 7,
  validatorSet: 8,
  stateKey: 9,
  stateLeaf: 10,
  stateNode: 11,
  proposalId: 14,
  stateSegment: 32,
};

const KEY_TYPE_ED25519 = 1;

export function computeHash(domain: keyof typeof DOMAINS, ...parts: Uint8Array[]): Uint8Array {
  return sha256(concatBytes(Uint8Array.of(DOMAINS[domain]), ...parts));
}

/** An Ed25519 key. Signing may be asynchronous, for a hardware module or another party. */
export interface Signer {
  readonly publicKey: Uint8Array;
  signDigest(digest: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** Creates a signer from a 32-byte RFC 8032 seed. */
export function createSigner(seed: Uint8Array): Signer {
  return { publicKey: ed25519.getPublicKey(seed), signDigest: (digest) => ed25519.sign(digest, seed) };
}

/** Creates a signer from the content of a key file, which is PKCS #8 in PEM. */
export function parseKeyFile(pem: string): Signer {
  const key = createPrivateKey(pem);
  if (key.asymmetricKeyType !== "ed25519")
    throw new RangeError(`key type is ${key.asymmetricKeyType}, expected ed25519`);
  return createSigner(Buffer.from(key.export({ format: "jwk" }).d!, "base64url"));
}

/** Verifies under ZIP-215. node:crypto omits the cofactor and would reject some valid certificates. */
export function isValidSignature(publicKey: Uint8Array, digest: Uint8Array, signature: Uint8Array): boolean {
  return ed25519.verify(signature, digest, publicKey, { zip215: true });
}

export function encodeTypedKey(publicKey: Uint8Array): Uint8Array {
  return concatBytes(Uint8Array.of(KEY_TYPE_ED25519), encodeBytes32("publicKey", publicKey));
}

export function formatAddress(address: Uint8Array): string {
  return `nrv${bytesToHex(address)}${bytesToHex(encodeUnsigned("checksum", crc32(address), 32))}`;
}

export function deriveAddress(publicKey: Uint8Array): string {
  return formatAddress(computeHash("address", encodeTypedKey(publicKey)));
}

export function parseAddress(text: string): Uint8Array {
  const normalized = text.trim().toLowerCase();
  if (!/^nrv[0-9a-f]{72}$/.test(normalized)) {
    throw new RangeError(`address ${JSON.stringify(text)} is not "nrv" followed by 72 hexadecimal digits`);
  }
  const address = hexToBytes(normalized.slice(3, -8));
  if (formatAddress(address) !== normalized)
    throw new RangeError(`address ${normalized} has a wrong checksum`);
  return address;
}
