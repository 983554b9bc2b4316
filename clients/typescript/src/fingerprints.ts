// Remembers which block each verified height has.
import { createHmac, randomBytes } from "node:crypto";

const FINGERPRINTS_PER_PAGE = 256n;

/** Holds four bytes for each height. The key is secret, so another block matches with a probability of 2^-31. */
export class BlockFingerprints {
  readonly #key: Buffer = randomBytes(32);
  readonly #pages = new Map<bigint, Int32Array>();

  /** Records hash, and returns false if height already has another. */
  addHash(height: bigint, hash: Uint8Array): boolean {
    const [pageIndex, offset] = [height / FINGERPRINTS_PER_PAGE, Number(height % FINGERPRINTS_PER_PAGE)];
    const page = this.#pages.get(pageIndex) ?? new Int32Array(Number(FINGERPRINTS_PER_PAGE));
    this.#pages.set(pageIndex, page);
    const fingerprint = createHmac("sha256", this.#key).update(hash).digest().readInt32BE() | 1;
    return (page[offset] ||= fingerprint) === fingerprint;
  }
}
