// Hashes, signatures and addresses.
import { createPrivateKey, createPublicKey, hash, sign, verify } from "node:crypto";
import { crc32 } from "node:zlib";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, encodeBytes32, encodeUnsigned, hexToBytes } from "./encoding.js";

const DOMAINS = {
  address: 1,
  transaction: 2,
  header: 3,
  payload: 4,
  result: 5,
  receiptsNode: 6,
  vote: 7,
  validatorSet: 8,
  stateKey: 9,
  stateLeaf: 10,
  stateNode: 11,
  proposalId: 14,
  stateStripe: 32,
  paymentContents: 34,
};

const KEY_TYPE_ED25519 = 1;
const MAX_CACHED_ADDRESSES = 10_000;

/** By hexadecimal public key. The check of its order is much slower than a signature. */
const cachedAddresses = new Map<string, string>();

export function computeHash(domain: keyof typeof DOMAINS, ...parts: Uint8Array[]): Uint8Array {
  return new Uint8Array(hash("sha256", Buffer.concat([Uint8Array.of(DOMAINS[domain]), ...parts]), "buffer"));
}

/** An Ed25519 key. Signing may be asynchronous, for a hardware module or another party. */
export interface Signer {
  readonly publicKey: Uint8Array;
  /** A co-signer passes body to decodeTransaction, and signs the digest that it derives. */
  signDigest(digest: Uint8Array, body?: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** Creates a signer from a 32-byte RFC 8032 seed. */
export function createSigner(seed: Uint8Array): Signer {
  const publicKey = ed25519.getPublicKey(seed);
  const key = createPrivateKey({
    format: "jwk",
    key: { ...encodeJsonWebKey(publicKey), d: Buffer.from(seed).toString("base64url") },
  });
  return { publicKey, signDigest: (digest) => new Uint8Array(sign(null, digest, key)) };
}

function encodeJsonWebKey(publicKey: Uint8Array) {
  return { kty: "OKP", crv: "Ed25519", x: Buffer.from(publicKey).toString("base64url") };
}

/** Creates a signer from the content of a key file, which is PKCS #8 in PEM. */
export function parseKeyFile(pem: string): Signer {
  const key = createPrivateKey(pem);
  if (key.asymmetricKeyType !== "ed25519")
    throw new RangeError(`key type is ${key.asymmetricKeyType}, expected ed25519`);
  return createSigner(Buffer.from(key.export({ format: "jwk" }).d!, "base64url"));
}

/**
 * Verifies under ZIP-215. node:crypto is much faster, but omits the cofactor,
 * so it accepts only a subset of the valid signatures.
 */
export function isValidSignature(publicKey: Uint8Array, digest: Uint8Array, signature: Uint8Array): boolean {
  const key = createPublicKey({ format: "jwk", key: encodeJsonWebKey(publicKey) });
  return (
    verify(null, digest, key, signature) || ed25519.verify(signature, digest, publicKey, { zip215: true })
  );
}

export function encodeTypedKey(publicKey: Uint8Array): Uint8Array {
  return concatBytes(Uint8Array.of(KEY_TYPE_ED25519), encodeBytes32("publicKey", publicKey));
}

export function formatAddress(address: Uint8Array): string {
  return `nrv${bytesToHex(address)}${bytesToHex(encodeUnsigned("checksum", crc32(address), 32))}`;
}

function hashPublicKey(publicKey: Uint8Array): string {
  return formatAddress(computeHash("address", encodeTypedKey(publicKey)));
}

function hasPrimeOrder(publicKey: Uint8Array): boolean {
  try {
    const point = ed25519.Point.fromBytes(publicKey);
    return !point.isSmallOrder() && point.isTorsionFree();
  } catch {
    return false;
  }
}

/** Throws for a key for which anyone or nobody can sign, such as all zeros. */
export function deriveAddress(publicKey: Uint8Array): string {
  const text = bytesToHex(publicKey);
  if (!cachedAddresses.has(text)) {
    if (!hasPrimeOrder(publicKey))
      throw new RangeError(`public key ${text} is not a canonical point of prime order`);
    if (cachedAddresses.size === MAX_CACHED_ADDRESSES) cachedAddresses.clear();
    cachedAddresses.set(text, hashPublicKey(publicKey));
  }
  return cachedAddresses.get(text)!;
}

/** Returns the normalized text of account, or else the address of the first signer. */
export function selectAccount(account: string | undefined, [signer]: readonly Signer[]): string {
  if (account !== undefined) return formatAddress(parseAddress(account));
  if (!signer) throw new RangeError("account is missing, and signers is empty");
  return deriveAddress(signer.publicKey);
}

// ZIP-215 also accepts y = 0 and y = 1 as y + 2^255 - 19, and either sign of x.
const UNPROTECTED_ADDRESSES = new Set(
  [...ED25519_TORSION_SUBGROUP, "ed".padEnd(64, "f"), "ee".padEnd(64, "f")]
    .map((text) => hexToBytes(text))
    .flatMap((key) => [key, key.with(31, key[31]! ^ 0x80)])
    .map(hashPublicKey),
);

/** Is parseAddress, but throws for the address of a key of small order. */
export function parseRecipient(text: string): Uint8Array {
  const address = parseAddress(text);
  if (UNPROTECTED_ADDRESSES.has(formatAddress(address)))
    throw new RangeError(
      `anyone can spend from address ${formatAddress(address)}, because its public key has small order`,
    );
  return address;
}

function parseChecksummedText(
  name: string,
  prefix: string,
  formatBytes: (bytes: Uint8Array) => string,
  text: string,
): Uint8Array {
  const normalized = text.trim().toLowerCase();
  if (!new RegExp(`^${prefix}[0-9a-f]{72}$`).test(normalized)) {
    throw new RangeError(
      `${name} ${JSON.stringify(text)} is not "${prefix}" followed by 72 hexadecimal digits`,
    );
  }
  const bytes = hexToBytes(normalized.slice(prefix.length, -8));
  if (formatBytes(bytes) !== normalized) throw new RangeError(`${name} ${normalized} has a wrong checksum`);
  return bytes;
}

export function parseAddress(text: string): Uint8Array {
  return parseChecksummedText("address", "nrv", formatAddress, text);
}

/** Returns the checksummed text form that `nerova key show` prints. */
export function formatPublicKey(publicKey: Uint8Array): string {
  const checksum = crc32(encodeBytes32("publicKey", publicKey), crc32("nrvpub"));
  return `nrvpub${bytesToHex(publicKey)}${bytesToHex(encodeUnsigned("checksum", checksum, 32))}`;
}

/** Parses the result of formatPublicKey. Use it for every key that receives authority. */
export function parsePublicKey(text: string): Uint8Array {
  return parseChecksummedText("public key", "nrvpub", formatPublicKey, text);
}
