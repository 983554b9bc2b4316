// Distinguishes the chain that was kept after a fork from the abandoned one.
import type { NodeConnection } from "./api.js";
import { readCertifiedHeader, type Header } from "./blocks.js";
import { bytesToHex, decodeExactly, encodeBytes32, hexToBytes } from "./encoding.js";
import { ApiError, requireInRange, requireValid } from "./errors.js";

const MAX_ANCESTOR_COUNT = 100_000n;
const HEADERS_PER_CALL = 256n;

/** A block of the kept chain, at or above the last height of the abandoned chain. */
export interface TrustedBlock {
  height: bigint;
  /** In hexadecimal. */
  hash: string;
  /** The last height that both chains share. Up to it, a certificate suffices. */
  commonHeight: bigint;
}

export function validateTrustedBlock(block: TrustedBlock): TrustedBlock {
  requireInRange("trustedBlock.commonHeight", block.commonHeight, 0n, block.height - 1n);
  return { ...block, hash: bytesToHex(encodeBytes32("trustedBlock.hash", hexToBytes(block.hash))) };
}

/**
 * Requires that node holds the trusted block, unless it has pruned that height. The certificates of a
 * node that has stayed on the abandoned chain are valid above the checkpoint too.
 */
export async function checkKeptChain(node: NodeConnection, block: TrustedBlock): Promise<void> {
  try {
    const [encoded = new Uint8Array()] = await node.fetchHeaders(block.height, block.height);
    requireValid(
      bytesToHex(decodeExactly(encoded, readCertifiedHeader).header.hash) === block.hash,
      `${node.endpoint} has a block of an abandoned chain at height ${block.height}`,
    );
  } catch (error) {
    if (!(error instanceof ApiError && error.status === "not_found")) throw error; // pruned
  }
}

/** The known ancestors of a trusted block. */
export class Ancestry {
  readonly #block: TrustedBlock;
  /** Element i is the hash of the block i heights below the trusted one. */
  readonly #hashes: string[];

  constructor(block: TrustedBlock) {
    this.#block = validateTrustedBlock(block);
    this.#hashes = [this.#block.hash];
  }

  /** Adds consecutive certified headers in ascending order. The last must be the trusted block or a known ancestor. */
  addHeaders(encodedHeaders: readonly Uint8Array[]): void {
    for (const encoded of encodedHeaders.toReversed()) {
      const { header } = decodeExactly(encoded, readCertifiedHeader);
      const index = Number(this.#block.height - header.height);
      requireValid(
        this.#hashes[index] === bytesToHex(header.hash),
        `header at height ${header.height} does not lead to the trusted block`,
      );
      this.#hashes[index + 1] = bytesToHex(header.parentHash);
    }
  }

  /** Adds the headers that checkHeader needs for height. */
  async fetchHeaders(node: NodeConnection, height: bigint): Promise<void> {
    if (!this.#isDisputed(height)) return;
    requireValid(
      this.#block.height - height <= MAX_ANCESTOR_COUNT,
      `height ${height} is more than ${MAX_ANCESTOR_COUNT} blocks below the trusted block`,
    );
    while (this.#lowestHeight > height) {
      const toHeight = this.#lowestHeight;
      const fromHeight = toHeight - height > HEADERS_PER_CALL ? toHeight - HEADERS_PER_CALL : height;
      this.addHeaders(await node.fetchHeaders(fromHeight + 1n, toHeight));
      requireValid(this.#lowestHeight < toHeight, `header at height ${toHeight} is missing`);
    }
  }

  checkHeader({ height, hash }: Header): void {
    if (!this.#isDisputed(height)) return;
    const expected = this.#hashes[Number(this.#block.height - height)];
    requireValid(expected, `the headers from height ${height} to the trusted block are missing`);
    requireValid(expected === bytesToHex(hash), `block at height ${height} belongs to an abandoned chain`);
  }

  get #lowestHeight(): bigint {
    return this.#block.height + 1n - BigInt(this.#hashes.length);
  }

  #isDisputed(height: bigint): boolean {
    return height > this.#block.commonHeight && height <= this.#block.height;
  }
}
