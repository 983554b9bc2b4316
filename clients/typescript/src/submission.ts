// Decides when the answers of several nodes amount to a transaction's outcome.
import type { Refusal } from "./api.js";
import { OutcomeUnknownError, RefusalError } from "./errors.js";
import type { BlockPosition } from "./nodes.js";
import type { Receipt } from "./receipt.js";
import { computeTransactionId } from "./transaction.js";

/** These describe only the node, and say nothing about an earlier submission. */
const OPEN_OUTCOME_CODES = new Set(["unavailable", "overloaded", "unknown", "pruned"]);
const UNBOUNDED_TIME_MS = 2n ** 64n;
const CONFIRMATION_TIMEOUT_MS = 10_000;

export type Outcome = Receipt | RefusalError | OutcomeUnknownError;

export class Submission {
  readonly transactionId: string;
  outcome: Receipt | RefusalError | undefined;
  /** For each copy that was not refused before admission, the last block time of its admission. */
  readonly #copyDeadlinesMs: bigint[] = [];
  #withheldAtMs = -Infinity;
  #confirmationCount = 0;
  #lastRefusal: RefusalError | undefined;
  readonly #endpointsReportingExpiry = new Set<string>();

  constructor(
    readonly transaction: Uint8Array,
    private readonly expiryConfirmations: number,
  ) {
    this.transactionId = computeTransactionId(transaction);
  }

  /** Precedes each call that carries the transaction. */
  addCopy(maxBlockTimeMs = UNBOUNDED_TIME_MS): void {
    this.#copyDeadlinesMs.push(maxBlockTimeMs);
  }

  /** Records whether the node admitted the latest copy. No later refusal applies to an admitted one. */
  resolveCopy(wasAdmitted: boolean): void {
    this.#copyDeadlinesMs.pop();
    if (wasAdmitted) this.addCopy();
  }

  /**
   * `verified` is the latest block that was verified before the call. For "expired",
   * the caller has verified a header whose time is after the expiry.
   */
  recordRefusal(refusal: Refusal, endpoint: string, verified: BlockPosition): void {
    const error = new RefusalError(refusal.code, JSON.stringify(refusal.message ?? ""));
    this.#lastRefusal = error;
    if (refusal.code === "expired") {
      // The header does not prove that the transaction never executed, so one
      // faulty node could otherwise cause a second payment.
      this.#endpointsReportingExpiry.add(endpoint);
      if (this.#endpointsReportingExpiry.size >= this.expiryConfirmations) this.outcome = error;
      return;
    }
    // A node that is behind may lack the block that funded the sender or activated the feature.
    if (OPEN_OUTCOME_CODES.has(refusal.code) || BigInt(refusal.node_height ?? 0) < verified.height) return;
    // What a later state refuses, the earlier ones did. "expiry_too_far" depends on the node's clock instead.
    const appliesToCopy = (deadlineMs: bigint) =>
      deadlineMs < verified.timeMs && refusal.code !== "expiry_too_far";
    if (!this.#copyDeadlinesMs.every(appliesToCopy)) {
      this.#withheldAtMs = performance.now();
    } else if (this.#copyDeadlinesMs.length === 0 || ++this.#confirmationCount === 2) {
      // After a lost copy, the next responsive endpoint has confirmed the refusal.
      this.outcome = error;
    }
  }

  /** Whether a refusal can be returned soon, provided that no further copy is lost. */
  get awaitsConfirmation(): boolean {
    return (
      performance.now() - this.#withheldAtMs < CONFIRMATION_TIMEOUT_MS &&
      !this.#copyDeadlinesMs.includes(UNBOUNDED_TIME_MS)
    );
  }

  getFinalOutcome(cause: unknown): Outcome {
    const reason = this.#lastRefusal ? `${cause}; the last refusal was ${this.#lastRefusal.message}` : cause;
    return (
      this.outcome ??
      new OutcomeUnknownError(`transaction ${this.transactionId} has no verified outcome: ${reason}`, {
        cause,
      })
    );
  }
}
