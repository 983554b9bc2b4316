// Detects a silent or unhealthy node during a call, and finds another that has just answered.
import { setTimeout as sleep } from "node:timers/promises";
import { NodeConnection, type Heartbeat } from "./api.js";
import { ApiError } from "./errors.js";

/** A call that ends sooner causes no heartbeat. */
const START_DELAY_MS = 50;
const MIN_INTERVAL_MS = 150;
const MAX_INTERVAL_MS = 1_250;
/** With the two delays above, a silent node is left after 500 ms. */
const RESPONSE_TIMEOUT_MS = 300;
/** A call may need a new connection: one round trip each for TCP, TLS and the request. */
const ROUND_TRIPS_PER_CALL = 3;
const CALL_TIMEOUT_MS = 2_500;
const PROBE_INTERVAL_MS = 100;
const PROBES_PER_INTERVAL = 4;

export interface Endpoint {
  url: string;
  token?: string;
}

type FailoverListener = (substituteIndex: number) => void;

export class HeartbeatMonitor {
  /** The shortest time that each endpoint has taken to answer. */
  readonly #roundTripsMs: (number | undefined)[] = [];
  /** The concurrent calls at one endpoint share its heartbeats. */
  readonly #watches = new Map<number, { controller: AbortController; listeners: Set<FailoverListener> }>();

  constructor(private readonly endpoints: readonly Endpoint[]) {}

  /** Calls listener once the endpoint at `index` is unhealthy and another is healthy. Returns a function that cancels that. */
  watchEndpoint(index: number, listener: FailoverListener): () => void {
    const { controller, listeners } = this.#watches.get(index) ?? this.#startWatch(index);
    listeners.add(listener);
    return () => {
      listeners.delete(listener);
      if (listeners.size === 0) controller.abort();
    };
  }

  #startWatch(index: number) {
    const watch = { controller: new AbortController(), listeners: new Set<FailoverListener>() };
    const { signal } = watch.controller;
    this.#watches.set(index, watch);
    signal.addEventListener("abort", () => this.#watches.delete(index));
    this.#waitForFailover(index, signal).then(
      (substituteIndex) => {
        watch.controller.abort();
        for (const listener of watch.listeners) listener(substituteIndex);
      },
      () => {}, // The last call has ended.
    );
    return watch;
  }

  async #waitForFailover(index: number, signal: AbortSignal): Promise<number> {
    await sleep(START_DELAY_MS, undefined, { signal });
    for (let intervalMs = MIN_INTERVAL_MS; ;) {
      const timeoutMs =
        intervalMs + RESPONSE_TIMEOUT_MS + ROUND_TRIPS_PER_CALL * (this.#roundTripsMs[index] ?? 0);
      const [heartbeat] = await Promise.all([
        Promise.race([this.#fetchHeartbeat(index, intervalMs), sleep(timeoutMs, undefined, { signal })]),
        sleep(intervalMs, undefined, { signal }),
      ]);
      intervalMs = Math.min(Math.max(heartbeat?.interval_ms ?? 0, MIN_INTERVAL_MS), MAX_INTERVAL_MS);
      const substituteIndex = isHealthy(heartbeat) ? undefined : await this.#findSubstitute(index, signal);
      if (substituteIndex !== undefined) return substituteIndex;
    }
  }

  /** Nodes often fail together, so the first to answer is chosen, in an order that spreads the clients. */
  async #findSubstitute(failedIndex: number, signal: AbortSignal): Promise<number | undefined> {
    const otherCount = this.endpoints.length - 1;
    const firstOffset = Math.floor(Math.random() * otherCount);
    let confirmIndex: (index: number) => void;
    const confirmedIndex = new Promise<number>((resolve) => (confirmIndex = resolve));
    for (let count = 1; count <= otherCount; count++) {
      const index = (failedIndex + 1 + ((firstOffset + count) % otherCount)) % this.endpoints.length;
      void this.#fetchHeartbeat(index, 0).then((heartbeat) => isHealthy(heartbeat) && confirmIndex(index));
      if (count % PROBES_PER_INTERVAL !== 0 && count < otherCount) continue;
      const timeoutMs = count < otherCount ? PROBE_INTERVAL_MS : ROUND_TRIPS_PER_CALL * RESPONSE_TIMEOUT_MS;
      const substituteIndex = await Promise.race([confirmedIndex, sleep(timeoutMs, undefined, { signal })]);
      if (substituteIndex !== undefined) return substituteIndex;
    }
    return undefined;
  }

  /** Returns undefined after a failure. A node before release 5 lacks the call, which shows that it is alive. */
  async #fetchHeartbeat(index: number, delayMs: number): Promise<Heartbeat | undefined> {
    const { url, token } = this.endpoints[index]!;
    // The end of a watch does not abort the call, because that would close its connection.
    const signal = AbortSignal.timeout(CALL_TIMEOUT_MS);
    const startMs = performance.now();
    let heartbeat: Heartbeat | undefined;
    try {
      ({ heartbeat } = await new NodeConnection(url, token, signal).callMethod("GetHeartbeat", {
        delay_ms: delayMs,
      }));
    } catch (error) {
      if (!(error instanceof ApiError && error.status === "unimplemented")) return undefined;
    }
    const roundTripMs = Math.max(0, performance.now() - startMs - (heartbeat ? delayMs : 0));
    this.#roundTripsMs[index] = Math.min(this.#roundTripsMs[index] ?? RESPONSE_TIMEOUT_MS, roundTripMs);
    return heartbeat ?? { interval_ms: MAX_INTERVAL_MS / 2 };
  }
}

function isHealthy(heartbeat: Heartbeat | undefined): boolean {
  return !!heartbeat && !heartbeat.unavailable_reason && !heartbeat.degraded_reason;
}
