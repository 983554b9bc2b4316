// The canonical encoding of docs/specification.md.
import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { abytes, concatBytes } from "@noble/hashes/utils.js";
import { requireInRange, requireValid } from "./errors.js";

export { equalBytes } from "@noble/curves/utils.js";
export { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

export function encodeUnsigned(
  name: string,
  value: number | bigint,
  bitCount: 8 | 16 | 32 | 64 | 128,
): Uint8Array {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw new RangeError(`${name} is ${value}, expected a bigint or a safe integer`);
  }
  requireInRange(name, value, 0, 2n ** BigInt(bitCount) - 1n);
  return numberToBytesBE(value, bitCount / 8);
}

/** Encodes a hash, an address or a key. */
export function encodeBytes32(name: string, value: Uint8Array): Uint8Array {
  return abytes(value, 32, name);
}

export function encodeText(name: string, text: string): Uint8Array {
  // TextEncoder would silently substitute U+FFFD, and the signed text would differ from the caller's.
  if (!text.isWellFormed()) throw new RangeError(`${name} contains an unpaired surrogate`);
  return new TextEncoder().encode(text);
}

export function encodeShort(name: string, text: string): Uint8Array {
  const bytes = encodeText(name, text);
  return concatBytes(encodeUnsigned(`length of ${name}`, bytes.length, 8), bytes);
}

export function encodeBytes(bytes: Uint8Array): Uint8Array {
  return concatBytes(encodeUnsigned("length", bytes.length, 32), bytes);
}

export function encodeList<T>(elements: readonly T[], encodeElement: (element: T) => Uint8Array): Uint8Array {
  return concatBytes(encodeUnsigned("count", elements.length, 32), ...elements.map(encodeElement));
}

/** Reads fields in order, and throws VerificationError on truncated input. */
export class Reader {
  #offset = 0;

  constructor(private readonly input: Uint8Array) {}

  get remainingByteCount(): number {
    return this.input.length - this.#offset;
  }

  readFixed(byteCount: number): Uint8Array {
    requireValid(
      byteCount <= this.remainingByteCount,
      `input is truncated: expected ${byteCount} bytes at offset ${this.#offset}`,
    );
    this.#offset += byteCount;
    return this.input.subarray(this.#offset - byteCount, this.#offset);
  }

  readNumber(bitCount: 8 | 16 | 32): number {
    return this.readFixed(bitCount / 8).reduce((value, byte) => value * 256 + byte, 0);
  }

  readBigInt(bitCount: 64 | 128): bigint {
    return bytesToNumberBE(this.readFixed(bitCount / 8));
  }

  readShort(): string {
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(this.readFixed(this.readNumber(8)));
  }

  readBytes(maxLength = Infinity): Uint8Array {
    return this.readFixed(this.#readCount(maxLength));
  }

  readList<T>(maxCount: number, readElement: () => T): T[] {
    return Array.from({ length: this.#readCount(maxCount) }, readElement);
  }

  /** Returns a value together with its encoding, for hashing. */
  readWithEncoding<T>(readValue: () => T): [T, Uint8Array] {
    const startOffset = this.#offset;
    return [readValue(), this.input.subarray(startOffset, this.#offset)];
  }

  #readCount(maxCount: number): number {
    const count = this.readNumber(32);
    requireValid(count <= maxCount, `count ${count} before offset ${this.#offset} exceeds ${maxCount}`);
    return count;
  }
}

/** Decodes one value that must fill the input. */
export function decodeExactly<T>(input: Uint8Array, readValue: (reader: Reader) => T): T {
  const reader = new Reader(input);
  const value = readValue(reader);
  requireValid(reader.remainingByteCount === 0, `input has ${reader.remainingByteCount} trailing bytes`);
  return value;
}
