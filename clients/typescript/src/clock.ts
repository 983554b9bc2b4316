// Block time, against which expiries are checked. The local clock may differ from it by minutes.
const SAMPLE_LIFETIME_MS = 60_000;

/** Extrapolates from a verified header. A node can make the estimate too early, but not too late. */
export class BlockClock {
  #sample?: { timeMs: bigint; monotonicMs: number; wallMs: number };
  #confirmedAtMs = -Infinity;

  /** Whether most endpoints have recently contributed to the estimate, which then overrules the local clock. */
  get isConfirmed(): boolean {
    return (
      performance.now() - this.#confirmedAtMs < SAMPLE_LIFETIME_MS && this.estimateTimeMs() !== undefined
    );
  }

  confirmEstimate(): void {
    this.#confirmedAtMs = performance.now();
  }

  /** Returns undefined without a recent sample. */
  estimateTimeMs(): bigint | undefined {
    if (!this.#sample) return undefined;
    const ageMs = Math.floor(performance.now() - this.#sample.monotonicMs);
    // Monotonic time omits the periods in which the machine was suspended.
    if (Math.max(ageMs, Date.now() - this.#sample.wallMs) > SAMPLE_LIFETIME_MS) return undefined;
    return this.#sample.timeMs + BigInt(ageMs);
  }

  addSample(timeMs: bigint): void {
    if (timeMs > (this.estimateTimeMs() ?? 0n))
      this.#sample = { timeMs, monotonicMs: performance.now(), wallMs: Date.now() };
  }
}
