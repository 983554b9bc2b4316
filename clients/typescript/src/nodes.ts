// Failover between nodes, and the verification of their headers.
import { setTimeout as sleep } from "node:timers/promises";
import type { TrustedBlock } from "./ancestry.js";
import { decodeBase64, NodeConnection } from "./api.js";
import { readCertifiedHeader, type Header } from "./blocks.js";
import { BlockClock } from "./clock.js";
import { bytesToHex, decodeExactly } from "./encoding.js";
import { ApiError, requireValid, VerificationError } from "./errors.js";
import { HeartbeatMonitor, type Endpoint } from "./heartbeats.js";
import { verifyStateProof } from "./state.js";
import { TrustChain } from "./trust.js";

const MAX_SAMPLE_LAG_MS = 30_000n;
const RETRY_DELAY_MS = 250;
const CONCURRENT_ENDPOINT_COUNT = 4;

interface PoolOptions {
  genesisHash: string;
  trustedBlock?: TrustedBlock;
  endpoints: readonly Endpoint[];
  trustsNodeState?: boolean;
  timeoutMs: number;
  attemptTimeoutMs: number;
}

export class NodePool {
  readonly clock = new BlockClock();
  readonly #options: PoolOptions;
  // Each endpoint has its own chain, so one that omits transitions cannot invalidate another's headers.
  readonly #chains = new Map<string, TrustChain>();
  readonly #heartbeats: HeartbeatMonitor;
  #preferredIndex = 0;
  #verified: Header | undefined;

  constructor(options: PoolOptions) {
    this.#options = options;
    this.#heartbeats = new HeartbeatMonitor(options.endpoints);
  }

  /** The highest block that was verified. */
  get verified(): Header | undefined {
    return this.#verified;
  }

  get verifiedHeight(): bigint {
    return this.#verified?.height ?? 0n;
  }

  get attemptTimeoutMs(): number {
    return this.#options.attemptTimeoutMs;
  }

  /** Returns a pool without failover for each URL. */
  splitByEndpoint(): Map<string, NodePool> {
    return new Map(
      this.#options.endpoints.map((endpoint) => [
        endpoint.url,
        new NodePool({ ...this.#options, endpoints: [endpoint] }),
      ]),
    );
  }

  /** Tries the endpoints in turn until the timeout, or until each has failed in a way that a retry cannot fix. */
  async runWithFailover<T>(runAttempt: (node: NodeConnection) => Promise<T>): Promise<T> {
    const { endpoints, timeoutMs, attemptTimeoutMs } = this.#options;
    const deadline = performance.now() + timeoutMs;
    const permanentlyFailedIndexes = new Set<number>();
    for (let attemptCount = 0, nextIndex = this.#preferredIndex; ; attemptCount++) {
      if (attemptCount > 0 && attemptCount % endpoints.length === 0)
        await sleep(RETRY_DELAY_MS * (1 + Math.random()));
      const index = nextIndex;
      nextIndex = (index + 1) % endpoints.length;
      const { url, token } = endpoints[index]!;
      const attempt = new AbortController();
      const limitMs = Math.min(attemptTimeoutMs, Math.max(1, Math.ceil(deadline - performance.now())));
      const timer = setTimeout(
        () => attempt.abort(new Error(`${url} did not answer within ${limitMs} ms`)),
        limitMs,
      );
      const failOver = (substituteIndex: number) => {
        this.#preferredIndex = nextIndex = substituteIndex;
        attempt.abort(new Error(`${url} is silent or unhealthy`));
      };
      const stopWatching = endpoints.length > 1 ? this.#heartbeats.watchEndpoint(index, failOver) : undefined;
      try {
        const result = await runAttempt(new NodeConnection(url, token, attempt.signal));
        this.#preferredIndex = index;
        return result;
      } catch (error) {
        if (isPermanentFailure(error)) permanentlyFailedIndexes.add(index);
        if (permanentlyFailedIndexes.size === endpoints.length || performance.now() >= deadline) throw error;
      } finally {
        clearTimeout(timer);
        stopWatching?.();
      }
    }
  }

  /** Returns the proven value of key at the verified height or later. */
  async fetchState(node: NodeConnection, key: Uint8Array): Promise<{ value?: Uint8Array; header: Header }> {
    const minHeight = this.verifiedHeight;
    const { proof } = await node.callMethod("GetState", { key: bytesToHex(key), min_height: `${minHeight}` });
    const header = await this.verifyHeader(node, decodeBase64(proof?.certified_header));
    requireValid(
      header.height >= minHeight,
      `state is at height ${header.height}, expected at least ${minHeight}`,
    );
    return {
      value: verifyStateProof(
        decodeBase64(proof?.proof),
        key,
        header.stateRoot,
        this.#options.trustsNodeState,
      ),
      header,
    };
  }

  /** Any state proof has the latest header, and only a current node returns one. */
  async fetchLatestHeader(node: NodeConnection, minHeight = 1n): Promise<Header> {
    const { proof } = await node.callMethod("GetState", { key: "0".repeat(64), min_height: `${minHeight}` });
    const header = await this.verifyHeader(node, decodeBase64(proof?.certified_header));
    this.clock.addSample(header.timeMs);
    return header;
  }

  /** Returns the first latest header that one of several endpoints supplies, or undefined. */
  async fetchAnyLatestHeader(excludedUrl?: string, minHeight?: bigint): Promise<Header | undefined> {
    const { endpoints, attemptTimeoutMs } = this.#options;
    const signal = AbortSignal.timeout(attemptTimeoutMs);
    const calls = [...endpoints.slice(this.#preferredIndex), ...endpoints.slice(0, this.#preferredIndex)]
      .filter(({ url }) => url !== excludedUrl)
      .slice(0, CONCURRENT_ENDPOINT_COUNT)
      .map(({ url, token }) => this.fetchLatestHeader(new NodeConnection(url, token, signal), minHeight));
    return Promise.any(calls).catch(() => undefined);
  }

  /** An old header means that the local clock is ahead or a halt has just ended. The next is right in both cases. */
  async sampleBlockTime(): Promise<void> {
    const header = await this.fetchAnyLatestHeader();
    if (header && BigInt(Date.now()) - header.timeMs > MAX_SAMPLE_LAG_MS)
      await this.fetchAnyLatestHeader(undefined, header.height + 1n);
  }

  async getChain(node: NodeConnection): Promise<TrustChain> {
    let chain = this.#chains.get(node.endpoint);
    if (!chain) {
      const { checkpoint } = await node.callMethod("GetGenesis", {});
      chain = new TrustChain(this.#options.genesisHash, decodeBase64(checkpoint), this.#options.trustedBlock);
      this.#chains.set(node.endpoint, chain);
    }
    return chain;
  }

  async verifyHeader(node: NodeConnection, encoded: Uint8Array): Promise<Header> {
    const certified = decodeExactly(encoded, readCertifiedHeader);
    const { header } = certified;
    const chain = await this.getChain(node);
    while (chain.needsTransitions(header)) {
      const afterHeight = chain.lastCheckpointHeight;
      const { checkpoints = [] } = await node.callMethod("GetTransitions", {
        after_height: `${afterHeight}`,
      });
      for (const checkpoint of checkpoints) chain.addTransition(decodeBase64(checkpoint));
      requireValid(
        chain.lastCheckpointHeight > afterHeight,
        `no transition leads to the version and validator set of height ${header.height}`,
      );
    }
    await chain.ancestry?.fetchHeaders(node, header.height);
    chain.verifyHeader(certified);
    if (header.height > this.verifiedHeight) this.#verified = header;
    // Block time jumps after a halt. An arbitrary header can raise an estimate, but cannot start one.
    if (this.clock.estimateTimeMs() !== undefined) this.clock.addSample(header.timeMs);
    return header;
  }
}

function isPermanentFailure(error: unknown): boolean {
  return (
    error instanceof VerificationError ||
    (error instanceof ApiError &&
      [
        "unauthenticated",
        "permission_denied",
        "unimplemented",
        "invalid_argument",
        "not_found",
        "failed_precondition",
      ].includes(error.status))
  );
}
