// Compares the transitions of all endpoints, so that one correct node retires a set at every other.
import type { TrustedBlock } from "./ancestry.js";
import type { Header } from "./blocks.js";
import { equalBytes } from "./encoding.js";
import { requireValid } from "./errors.js";
import { BlockFingerprints } from "./fingerprints.js";

/** Returns why header does not fit between transitions, which are in ascending order, or undefined. */
export function findContradiction(transitions: readonly Header[], header: Header): string | undefined {
  const index = transitions.findLastIndex(({ height }) => height < header.height);
  const [previous, next] = [transitions[index], transitions[index + 1]];
  if (
    previous &&
    (header.version !== previous.nextVersion ||
      !equalBytes(header.validatorsHash, previous.nextValidatorsHash) ||
      header.timeMs <= previous.timeMs)
  )
    return `height ${header.height} does not follow the transition at height ${previous.height}`;
  // A retired set must not date a block at one of its heights to the present.
  if (
    next &&
    (next.height === header.height ? !equalBytes(next.hash, header.hash) : header.timeMs >= next.timeMs)
  )
    return `height ${header.height} does not lead to the transition at height ${next.height}`;
  return undefined;
}

/**
 * A contradiction means that a retired set signed, or that a node omitted the transitions by which a set
 * returned. Nothing verifies until another node supplies those, which is possible only in the second case.
 */
export class TransitionUnion {
  #transitions: Header[] = [];
  #latest?: Header;
  /** A fork that the trusted block decides is no contradiction, so nothing up to its height is compared. */
  #ignoredHeight = 0n;
  #contradiction?: string;
  readonly #fingerprints = new BlockFingerprints();
  /** Set once two blocks of one height are certified, and never cleared. */
  #forkHeight?: bigint;

  constructor(private readonly trustedBlock?: TrustedBlock) {}

  /** The highest header that was accepted. */
  get latest(): Header | undefined {
    return this.#latest;
  }

  /** Takes the verified transitions of one endpoint. */
  addTransitions(headers: readonly Header[]): void {
    const { commonHeight = 0n, height: trustedHeight = 0n } = this.trustedBlock ?? {};
    if (headers.some(({ height }) => height > commonHeight && height <= trustedHeight))
      this.#ignoredHeight = trustedHeight;
    const isNew = (header: Header) => !this.#transitions.some(({ hash }) => equalBytes(hash, header.hash));
    this.#transitions = [...this.#transitions, ...headers.filter(isNew)]
      .filter(({ height }) => height > this.#ignoredHeight)
      .sort((a, b) => Number(a.height - b.height));
    for (const { height, hash } of headers) if (height > this.#ignoredHeight) this.#recordHash(height, hash);
    this.#contradiction = [...this.#transitions, ...(this.#latest ? [this.#latest] : [])]
      .map((header) => findContradiction(this.#transitions, header))
      .find(Boolean);
  }

  acceptsHeader(header: Header): boolean {
    return !this.#contradiction && !findContradiction(this.#transitions, header);
  }

  /** Takes a header that its endpoint's own transitions verify. */
  addHeader(header: Header): void {
    requireValid(!this.#contradiction, `conflicting certificates: ${this.#contradiction}`);
    const transition = this.#transitions.find(({ height }) => height === header.height);
    const contradiction = findContradiction(this.#transitions, header);
    // The set that certified a transition was eligible at its height.
    if (!contradiction || (transition && equalBytes(transition.validatorsHash, header.validatorsHash)))
      this.#recordHash(header.height, header.hash);
    requireValid(!contradiction, `certificate is of a retired validator set: ${contradiction}`);
    this.#recordHash(header.height - 1n, header.parentHash);
    if (header.height > (this.#latest?.height ?? 0n)) this.#latest = header;
  }

  requireSingleChain(): void {
    requireValid(
      this.#forkHeight === undefined,
      `conflicting certificates: height ${this.#forkHeight} has two blocks`,
    );
  }

  #recordHash(height: bigint, hash: Uint8Array): void {
    if (!this.#fingerprints.addHash(height, hash)) this.#forkHeight ??= height;
    this.requireSingleChain();
  }
}
