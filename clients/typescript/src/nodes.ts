// Failover between nodes, and the verification of their headers.
import { AsyncLocalStorage } from "node:async_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { checkKeptChain, type TrustedBlock } from "./ancestry.js";
import { decodeBase64, NodeConnection } from "./api.js";
import { readCertifiedHeader, type Header } from "./blocks.js";
import { BlockClock } from "./clock.js";
import { decodeExactly } from "./encoding.js";
import { ApiError, requireValid, VerificationError } from "./errors.js";
import { HeartbeatMonitor, type Endpoint } from "./heartbeats.js";
import { RECORDS_VERSION } from "./record-details.js";
import { runSurvey, SURVEY_GROUP_SIZE } from "./survey.js";
import { TransitionUnion } from "./transitions.js";
import { TrustChain } from "./trust.js";

const MAX_SAMPLE_LAG_MS = 30_000n;
const RETRY_DELAY_MS = 250;
/** All calls together begin at most about one round of retries in this time, or a halt would saturate the event loop. */
const SHARED_RETRY_INTERVAL_MS = 50;
const MAX_RETRY_DELAY_MS = 10_000;
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;
/** After this time without a successful poll for transitions, verification waits for one. */
const POLL_INTERVAL_MS = 60_000;
/** A poll starts this much earlier, so that a busy client does not wait. */
const POLL_LEAD_MS = 10_000;

export type RequestRunner = <T>(runAttempt: (node: NodeConnection) => Promise<T>) => Promise<T>;

interface PoolOptions {
  genesisHash: string;
  trustedBlock?: TrustedBlock;
  endpoints: readonly Endpoint[];
  trustsNodeState?: boolean;
  maxStateAgeMs: number;
  timeoutMs: number;
  attemptTimeoutMs: number;
}

/** A node's latest header is too old, but a retry may get a recent one. */
class OutdatedStateError extends VerificationError {}

export class AttemptTimeoutError extends Error {}

export class NodePool {
  readonly clock = new BlockClock();
  /** The endpoint that was the first to confirm the latest value without a proof. */
  confirmingUrl?: string;
  /** The value of performance.now() from which one confirmation ignores confirmingUrl, to find a faster node. */
  confirmingUrlRenewalMs = 0;
  readonly #options: PoolOptions;
  // Each endpoint has its own chain, so one that omits transitions cannot invalidate another's headers.
  readonly #chains = new Map<string, TrustChain>();
  /** The running or successful checkKeptChain of each endpoint. */
  readonly #chainChecks = new Map<string, Promise<void>>();
  readonly #union: TransitionUnion;
  readonly #keptChainUrls = new Set<string>();
  readonly #heartbeats: HeartbeatMonitor;
  /** The end of the public call that is in progress, in the time of performance.now. */
  readonly #callDeadline = new AsyncLocalStorage<number>();
  #preferredIndex = 0;
  #waitingCallCount = 0;
  #polledAt = { monotonicMs: -Infinity, wallMs: -Infinity };
  #runningPoll?: Promise<void>;
  #runningConfirmation?: Promise<void>;

  constructor(options: PoolOptions) {
    this.#options = options;
    this.#union = new TransitionUnion(options.trustedBlock);
    this.#heartbeats = new HeartbeatMonitor(options.endpoints);
  }

  /** The highest block that was verified. */
  get verified(): Header | undefined {
    return this.#union.latest;
  }

  get verifiedHeight(): bigint {
    return this.verified?.height ?? 0n;
  }

  /** Whether a verified header has activated protocol version 6. */
  get hasPaymentRecords(): boolean {
    return (this.verified?.nextVersion ?? 0) >= RECORDS_VERSION;
  }

  /** The protocol version at which the network began, or 0 before any node has answered. */
  get genesisVersion(): number {
    const [chain] = this.#chains.values();
    return chain?.genesisVersion ?? 0;
  }

  get attemptTimeoutMs(): number {
    return this.#options.attemptTimeoutMs;
  }

  get trustsNodeState(): boolean {
    return this.#options.trustsNodeState ?? false;
  }

  listUrls(): string[] {
    return [...new Set(this.#options.endpoints.map(({ url }) => url))];
  }

  /** Gives all steps of runCall one timeout from startMs, which a nested call does not extend. */
  runWithDeadline<T>(runCall: () => Promise<T>, startMs?: number): Promise<T> {
    return this.#callDeadline.run(this.getDeadline(startMs), runCall);
  }

  /** Gives work that several calls share its own timeout, instead of that of the call which starts it. */
  runSharedWork<T>(runWork: () => Promise<T>): Promise<T> {
    return this.runUntil(performance.now() + this.#options.timeoutMs, runWork);
  }

  /** Replaces the deadline of the current call while runWork runs. */
  runUntil<T>(deadline: number, runWork: () => Promise<T>): Promise<T> {
    return this.#callDeadline.run(deadline, runWork);
  }

  /** Returns the end of the current call, in the time of performance.now. */
  getDeadline(startMs: number = performance.now()): number {
    return this.#callDeadline.getStore() ?? startMs + this.#options.timeoutMs;
  }

  /** Waits for work that several calls share. Returns undefined once this call may last no longer. */
  async waitUntilDeadline<T>(work: Promise<T> | undefined): Promise<T | undefined> {
    let timer: NodeJS.Timeout | undefined;
    const delayMs = Math.min(this.getDeadline() - performance.now(), MAX_TIMER_DELAY_MS);
    const timeout = new Promise<undefined>(
      (resolve) => (timer = setTimeout(() => resolve(undefined), Math.max(delayMs, 1))),
    );
    return Promise.race([work, timeout]).finally(() => clearTimeout(timer));
  }

  /**
   * Tries the endpoints, or only the one with onlyUrl, until the timeout, or until each has failed in a
   * way that a retry cannot fix. No endpoint is repeated before every other has been tried.
   */
  async runWithFailover<T>(runAttempt: (node: NodeConnection) => Promise<T>, onlyUrl?: string): Promise<T> {
    const { endpoints } = this.#options;
    const deadline = this.getDeadline();
    const candidates = onlyUrl ? [endpoints.findIndex(({ url }) => url === onlyUrl)] : [...endpoints.keys()];
    const permanentlyFailedIndexes = new Set<number>();
    // An attempt that ends within a response doubles its endpoint's timeout, or a slow link would never complete it.
    const timeoutsMs = endpoints.map(() => this.attemptTimeoutMs);
    let untried = candidates;
    for (let nextIndex = this.#preferredIndex; ;) {
      const index = untried.find((candidate) => candidate >= nextIndex) ?? untried[0]!;
      untried = untried.filter((candidate) => candidate !== index);
      nextIndex = index + 1;
      const selectSubstitute = (substituteIndex: number) =>
        (this.#preferredIndex = nextIndex = substituteIndex);
      const hasAlternative = candidates.some(
        (other) => other !== index && !permanentlyFailedIndexes.has(other),
      );
      try {
        const result = await this.#runAttempt(
          index,
          deadline,
          runAttempt,
          hasAlternative ? selectSubstitute : undefined,
          timeoutsMs[index],
          () => (timeoutsMs[index]! *= 2),
        );
        if (!onlyUrl) this.#preferredIndex = index;
        return result;
      } catch (error) {
        this.#union.requireSingleChain();
        if (isPermanentFailure(error)) permanentlyFailedIndexes.add(index);
        if (permanentlyFailedIndexes.size === candidates.length || performance.now() >= deadline) throw error;
      }
      if (untried.length === 0) {
        untried = candidates;
        await this.#waitForRetry(deadline);
      }
    }
  }

  /**
   * Serves an optional read of several requests, each of which is one attempt. It tries each endpoint once,
   * until one has completed the read.
   */
  async tryEachEndpoint(
    runRead: (url: string, runRequest: RequestRunner) => Promise<void>,
  ): Promise<"completed" | "failed" | "timeout"> {
    const { endpoints } = this.#options;
    const [firstIndex, deadline] = [this.#preferredIndex, this.getDeadline()];
    const ignoreSubstitute = endpoints.length > 1 ? () => {} : undefined;
    for (const offset of endpoints.keys()) {
      const index = (firstIndex + offset) % endpoints.length;
      // The deadline shortens no attempt, because a timer that fires early would pass for a failed endpoint.
      const runRequest: RequestRunner = async (runAttempt) => {
        if (performance.now() >= deadline) throw new Error("the read exceeded timeoutMs");
        return this.#runAttempt(index, Infinity, runAttempt, ignoreSubstitute);
      };
      try {
        await runRead(endpoints[index]!.url, runRequest);
        return "completed";
      } catch {
        if (performance.now() >= deadline) return "timeout";
      }
    }
    return "failed";
  }

  /** With reportSubstitute, the attempt also ends once its endpoint is unhealthy and another is healthy. */
  async #runAttempt<T>(
    index: number,
    deadline: number,
    runAttempt: (node: NodeConnection) => Promise<T>,
    reportSubstitute?: (substituteIndex: number) => void,
    timeoutMs: number = this.attemptTimeoutMs,
    reportPartialResponse?: () => void,
  ): Promise<T> {
    const { url, token } = this.#options.endpoints[index]!;
    const attempt = new AbortController();
    const limitMs = Math.min(timeoutMs, Math.max(1, Math.ceil(deadline - performance.now())));
    const timer = setTimeout(
      () => attempt.abort(new AttemptTimeoutError(`${url} did not answer within ${limitMs} ms`)),
      limitMs,
    );
    const stopWatching =
      reportSubstitute &&
      this.#heartbeats.watchEndpoint(index, (substituteIndex) => {
        reportSubstitute(substituteIndex);
        attempt.abort(new Error(`${url} is silent or unhealthy`));
      });
    try {
      return await runAttempt(new NodeConnection(url, token, attempt.signal, reportPartialResponse));
    } finally {
      clearTimeout(timer);
      stopWatching?.();
    }
  }

  async #waitForRetry(deadline: number): Promise<void> {
    const sharedDelayMs = Math.min(++this.#waitingCallCount * SHARED_RETRY_INTERVAL_MS, MAX_RETRY_DELAY_MS);
    const delayMs = Math.max(RETRY_DELAY_MS, sharedDelayMs) * (1 + Math.random());
    await sleep(Math.max(1, Math.min(delayMs, deadline - performance.now())));
    this.#waitingCallCount--;
  }

  /** Any state proof has the latest header, and only a current node returns one. */
  async fetchLatestHeader(node: NodeConnection, minHeight = 1n): Promise<Header> {
    const { proof } = await node.callMethod("GetState", { key: "0".repeat(64), min_height: `${minHeight}` });
    const header = await this.verifyHeader(node, decodeBase64(proof?.certified_header));
    requireValid(
      header.height >= minHeight,
      `state is at height ${header.height}, expected at least ${minHeight}`,
    );
    this.clock.addSample(header.timeMs);
    return header;
  }

  /**
   * Returns a query of each endpoint, whose timeout does not depend on any call: that of firstUrl, then
   * the others from firstIndex on.
   */
  listQueries<T>(
    query: (node: NodeConnection) => Promise<T>,
    {
      firstIndex = this.#preferredIndex,
      firstUrl = "",
      excludedUrl = "",
      timeoutMs = this.attemptTimeoutMs,
    } = {},
  ): (() => Promise<T>)[] {
    const { endpoints } = this.#options;
    return [...endpoints.slice(firstIndex), ...endpoints.slice(0, firstIndex)]
      .filter(
        ({ url }, index, all) => url !== excludedUrl && all.findIndex((other) => other.url === url) === index,
      )
      .sort((a, b) => Number(b.url === firstUrl) - Number(a.url === firstUrl))
      .map(
        ({ url, token }) =>
          () =>
            query(new NodeConnection(url, token, AbortSignal.timeout(timeoutMs))),
      );
  }

  /** One header suffices if the local clock agrees with it. */
  async sampleBlockTime(): Promise<void> {
    const queries = this.listQueries((node) => this.fetchLatestHeader(node));
    const [header] = await runSurvey(queries, {
      groupSize: SURVEY_GROUP_SIZE,
      requiredCount: 1,
      awaitsOthers: false,
    });
    if (header && BigInt(Date.now()) - header.timeMs > MAX_SAMPLE_LAG_MS)
      await this.#confirmBlockTime(header);
  }

  /**
   * An old header means that its node is faulty, that the local clock is ahead or that a halt has just
   * ended. In each case the latest successor that any endpoint supplies is right.
   */
  #confirmBlockTime(old: Header): Promise<void> {
    return (this.#runningConfirmation ??= (async () => {
      const queries = this.listQueries((node) => this.fetchLatestHeader(node, old.height + 1n));
      const requiredCount = Math.floor(queries.length / 2) + 1;
      const headers = await runSurvey(queries, {
        groupSize: queries.length,
        requiredCount,
        awaitsOthers: true,
      });
      if (headers.length >= Math.max(requiredCount, 2)) this.clock.confirmEstimate();
      this.#runningConfirmation = undefined;
    })());
  }

  /** Requires that header, which node presents as its latest, is within maxStateAgeMs. */
  async checkAge(node: NodeConnection, header: Header): Promise<void> {
    const { maxStateAgeMs } = this.#options;
    const localAgeMs = Date.now() - Number(header.timeMs);
    if (localAgeMs > maxStateAgeMs && !this.clock.isConfirmed && this.listUrls().length > 1)
      await node.waitForSharedWork(this.#confirmBlockTime(header));
    const estimatedAgeMs = Number((this.clock.estimateTimeMs() ?? header.timeMs) - header.timeMs);
    const ageMs = this.clock.isConfirmed ? estimatedAgeMs : Math.max(estimatedAgeMs, localAgeMs);
    if (ageMs <= maxStateAgeMs) return;
    // After a halt, a node is current before the next commit, and that block may have been proposed before the halt.
    const isTransient = await this.fetchLatestHeader(node, header.height + 2n).then(
      ({ timeMs }) => ageMs - Number(timeMs - header.timeMs) <= maxStateAgeMs,
      (error: unknown) => !isPermanentFailure(error),
    );
    const message = `state is ${ageMs} ms old, above maxStateAgeMs, or the local clock is wrong`;
    throw isTransient ? new OutdatedStateError(message) : new VerificationError(message);
  }

  async getChain(node: NodeConnection): Promise<TrustChain> {
    if (!this.#chains.has(node.endpoint)) {
      const { checkpoint } = await node.callMethod("GetGenesis", {});
      const { genesisHash, trustedBlock } = this.#options;
      // A concurrent call may have stored a chain meanwhile, and added transitions to it.
      if (!this.#chains.has(node.endpoint))
        this.#chains.set(node.endpoint, new TrustChain(genesisHash, decodeBase64(checkpoint), trustedBlock));
    }
    return this.#chains.get(node.endpoint)!;
  }

  async #fetchTransitions(node: NodeConnection): Promise<void> {
    const chain = await this.getChain(node);
    for (let hasMore = true; hasMore;) {
      const afterHeight = chain.lastCheckpointHeight;
      const response = await node.callMethod("GetTransitions", { after_height: `${afterHeight}` });
      for (const checkpoint of response.checkpoints ?? []) chain.addTransition(decodeBase64(checkpoint));
      hasMore = !!response.has_more && chain.lastCheckpointHeight > afterHeight;
    }
    this.#union.addTransitions(chain.listTransitions());
  }

  /** No header shows that a whole retired quorum forged it, so the client asks other nodes for transitions. */
  async #waitForRecentPoll(node: NodeConnection): Promise<void> {
    const ageMs = Math.max(
      performance.now() - this.#polledAt.monotonicMs,
      Date.now() - this.#polledAt.wallMs,
    );
    if (ageMs > POLL_INTERVAL_MS - POLL_LEAD_MS) this.#runningPoll ??= this.#runPoll();
    if (ageMs > POLL_INTERVAL_MS) await node.waitForSharedWork(this.#runningPoll!);
  }

  async #runPoll(): Promise<void> {
    const firstIndex = Math.floor(Math.random() * this.#options.endpoints.length);
    const queries = this.listQueries((node) => this.#fetchTransitions(node), { firstIndex });
    const results = await runSurvey(queries, {
      groupSize: SURVEY_GROUP_SIZE,
      requiredCount: 1,
      awaitsOthers: true,
    });
    if (results.length > 0) this.#polledAt = { monotonicMs: performance.now(), wallMs: Date.now() };
    this.#runningPoll = undefined;
  }

  /** Concurrent calls share one request, because a node limits the block streams of a client. */
  async #checkEndpointChain(node: NodeConnection, trustedBlock: TrustedBlock): Promise<void> {
    let check = this.#chainChecks.get(node.endpoint);
    if (!check) {
      check = checkKeptChain(node.withSignal(AbortSignal.timeout(this.attemptTimeoutMs)), trustedBlock);
      this.#chainChecks.set(node.endpoint, check);
      check.then(
        () => this.#keptChainUrls.add(node.endpoint),
        () => this.#chainChecks.delete(node.endpoint),
      );
    }
    if (!this.#keptChainUrls.has(node.endpoint)) await node.waitForSharedWork(check);
  }

  async verifyHeader(node: NodeConnection, encoded: Uint8Array): Promise<Header> {
    const certified = decodeExactly(encoded, readCertifiedHeader);
    const { header } = certified;
    const chain = await this.getChain(node);
    await this.#waitForRecentPoll(node);
    if (chain.needsTransitions(header) || !this.#union.acceptsHeader(header))
      await this.#fetchTransitions(node);
    const { trustedBlock } = this.#options;
    if (trustedBlock && header.height > trustedBlock.height)
      await this.#checkEndpointChain(node, trustedBlock);
    await chain.ancestry?.fetchHeaders(node, header.height);
    chain.verifyHeader(certified);
    this.#union.addHeader(header);
    // Block time jumps after a halt. An arbitrary header can raise an estimate, but cannot start one.
    if (this.clock.estimateTimeMs() !== undefined) this.clock.addSample(header.timeMs);
    return header;
  }
}

function isPermanentFailure(error: unknown): boolean {
  return (
    (error instanceof VerificationError && !(error instanceof OutdatedStateError)) ||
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
