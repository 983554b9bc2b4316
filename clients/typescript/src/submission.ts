// Decides when the answers of several nodes amount to a transaction's outcome.
import type { Refusal } from "./api.js";
import type { Header } from "./blocks.js";
import { InconclusiveRefusalError, OutcomeUnknownError, RefusalError } from "./errors.js";
import type { Receipt } from "./receipt.js";
import { hasInvalidBytes, proveRefusal, type StateReader } from "./refusals.js";
import { computeTransactionId, getExpiryMs } from "./transaction.js";

/** These describe only the node, and say nothing about an earlier submission. */
const OPEN_OUTCOME_CODES = new Set(["unavailable", "overloaded", "unknown", "pruned", "permission_denied"]);
/** These describe only the bytes, so the client checks them. */
const STATELESS_CODES = new Set(["malformed", "oversized", "invalid_signature", "wrong_network"]);
const UNBOUNDED_TIME_MS = 2n ** 64n;
const CONFIRMATION_TIMEOUT_MS = 10_000;

export type Outcome = Receipt | RefusalError | OutcomeUnknownError;

export interface SubmitOptions {
  /**
   * States that nobody has submitted the transactions before, so that the proof of an expiry
   * omits earlier blocks. Never set it for stored bytes.
   */
  isFirstSubmission?: boolean;
}

export class Submission {
  readonly transactionId: string;
  outcome: Outcome | undefined;
  /** For each copy that was not refused before admission, the last block time of its admission. */
  readonly #copyDeadlinesMs: bigint[] = [];
  #withheldAtMs = -Infinity;
  /** The latest verified header when the first of those copies was sent. */
  #startHeader: Header | undefined;
  #lastRefusal: RefusalError | undefined;
  readonly #endpointsReportingExpiry = new Set<string>();
  readonly #endpointsReportingInvalidBytes = new Set<string>();
  /** A refusal "expired" that came with a verified header after the expiry. */
  expiryClaim: RefusalError | undefined;
  /** The error of the latest attempt. */
  lastFailure: unknown;
  #reportReceipt?: () => void;

  constructor(
    readonly transaction: Uint8Array,
    private readonly genesisHash: string,
    private readonly expiryConfirmations: number,
    readonly options: SubmitOptions,
  ) {
    this.transactionId = computeTransactionId(transaction);
  }

  /** Serves one caller, before the first copy is sent. It stays pending after any other outcome. */
  waitForReceipt(): Promise<void> {
    return new Promise((resolve) => (this.#reportReceipt = resolve));
  }

  recordReceipt(receipt: Receipt): void {
    this.outcome = receipt;
    this.#reportReceipt?.();
  }

  /** Precedes each call that carries the transaction. */
  addCopy(verified: Header | undefined, maxBlockTimeMs = UNBOUNDED_TIME_MS): void {
    if (this.#copyDeadlinesMs.length === 0) this.#startHeader = verified;
    this.#copyDeadlinesMs.push(maxBlockTimeMs);
  }

  /** Records whether the node admitted the latest copy. No later refusal applies to an admitted one. */
  resolveCopy(wasAdmitted: boolean): void {
    this.#copyDeadlinesMs.pop();
    if (wasAdmitted) this.#copyDeadlinesMs.push(UNBOUNDED_TIME_MS);
  }

  /**
   * `verified` is the latest block that was verified before the call. For "expired",
   * the caller has verified a header whose time is after the expiry.
   */
  async recordRefusal(
    refusal: Refusal,
    endpoint: string,
    verified: Header | undefined,
    readState: StateReader,
  ): Promise<void> {
    const error = new RefusalError(refusal.code, JSON.stringify(refusal.message ?? ""));
    this.#lastRefusal = error;
    if (refusal.code === "expired") {
      // A receipt from another node would save reading the blocks.
      this.expiryClaim = error;
      const isRepeated = this.#endpointsReportingExpiry.has(endpoint);
      if (isRepeated || this.#endpointsReportingExpiry.add(endpoint).size >= this.expiryConfirmations)
        this.outcome = new InconclusiveRefusalError(error);
      return;
    }
    if (STATELESS_CODES.has(refusal.code)) {
      if (hasInvalidBytes(this.transaction, refusal.code, this.genesisHash)) this.outcome = error;
      // The client knows only some of the rules for payloads, so it asks another node.
      else if (
        this.#copyDeadlinesMs.length === 0 &&
        (this.#endpointsReportingInvalidBytes.has(endpoint) ||
          this.#endpointsReportingInvalidBytes.add(endpoint).size >= this.expiryConfirmations)
      )
        this.outcome = new InconclusiveRefusalError(error);
      return;
    }
    // A node that is behind may lack the block that funded the sender or activated the feature.
    if (OPEN_OUTCOME_CODES.has(refusal.code) || BigInt(refusal.node_height ?? 0) < (verified?.height ?? 0n))
      return;
    if (this.#copyDeadlinesMs.length > 0) {
      // Another node may have admitted a copy, so the claim needs a proof for a block after its deadline.
      this.#withheldAtMs = performance.now();
      if (!verified) return;
      // No correct node admits an inactive format, so a header proves that refusal whatever copies exist.
      const mayBeAdmitted = this.#copyDeadlinesMs.some((deadlineMs) => deadlineMs >= verified.timeMs);
      if (mayBeAdmitted && refusal.code !== "feature_not_active") return;
      const headers = { start: this.#startHeader, end: verified };
      if (!(await proveRefusal(this.transaction, refusal.code, headers, readState))) {
        if (!mayBeAdmitted) this.#withheldAtMs = -Infinity;
        return;
      }
    }
    // Whoever received the bytes can submit them once the state changes.
    this.outcome = this.options.isFirstSubmission
      ? new InconclusiveRefusalError(error)
      : await this.#classifyResubmission(error, readState);
  }

  /** Nodes report an inactive format instead of its expiry, so the client proves that expiry itself. */
  async #classifyResubmission(error: RefusalError, readState: StateReader): Promise<Outcome> {
    if (error.code === "feature_not_active") {
      const { header } = await readState(new Uint8Array(32));
      if (
        header.timeMs > getExpiryMs(this.transactionId) &&
        (await proveRefusal(this.transaction, error.code, { end: header }, readState))
      )
        return new RefusalError("expired", `its format was not active before its expiry: ${error.message}`);
    }
    return new InconclusiveRefusalError(error);
  }

  /** Whether a refusal can be returned soon, provided that no further copy is lost. */
  get awaitsConfirmation(): boolean {
    return (
      performance.now() - this.#withheldAtMs < CONFIRMATION_TIMEOUT_MS &&
      !this.#copyDeadlinesMs.includes(UNBOUNDED_TIME_MS)
    );
  }

  getFinalOutcome(cause: unknown): Outcome {
    if (!this.outcome && this.#lastRefusal?.code === "permission_denied")
      return new InconclusiveRefusalError(this.#lastRefusal);
    const reason = this.#lastRefusal ? `${cause}; the last refusal was ${this.#lastRefusal.message}` : cause;
    return (
      this.outcome ??
      new OutcomeUnknownError(`transaction ${this.transactionId} has no verified outcome: ${reason}`, {
        cause,
      })
    );
  }
}
