// Decides when the answers of several nodes amount to a transaction's outcome.
import type { Refusal } from "./api.js";
import { OutcomeUnknownError, RefusalError } from "./errors.js";
import type { Receipt } from "./receipt.js";
import { computeTransactionId } from "./transaction.js";

const NODE_SPECIFIC_CODES = new Set(["unavailable", "overloaded", "unknown", "pruned"]);

export type Outcome = Receipt | RefusalError | OutcomeUnknownError;

export class Submission {
  readonly transactionId: string;
  /** The copies that were sent and not refused before admission. Each may still commit. */
  openCopyCount = 0;
  outcome: Receipt | RefusalError | undefined;
  #lastRefusal: RefusalError | undefined;
  readonly #endpointsReportingExpiry = new Set<string>();

  constructor(
    readonly transaction: Uint8Array,
    private readonly expiryConfirmations: number,
  ) {
    this.transactionId = computeTransactionId(transaction);
  }

  /** For "expired", the caller has verified a header whose time is after the expiry. */
  recordRefusal(refusal: Refusal, endpoint: string): void {
    const error = new RefusalError(refusal.code, JSON.stringify(refusal.message ?? ""));
    if (refusal.code === "expired") {
      // The header does not prove that the transaction never executed, so one
      // faulty node could otherwise cause a second payment.
      this.#endpointsReportingExpiry.add(endpoint);
      if (this.#endpointsReportingExpiry.size >= this.expiryConfirmations) this.outcome = error;
      return;
    }
    this.#lastRefusal = error;
    if (!refusal.was_admitted) this.openCopyCount--;
    if (this.openCopyCount === 0 && !NODE_SPECIFIC_CODES.has(refusal.code)) this.outcome = error;
  }

  getFinalOutcome(cause: unknown): Outcome {
    if (this.outcome) return this.outcome;
    if (
      this.openCopyCount === 0 &&
      this.#lastRefusal &&
      !["unknown", "pruned"].includes(this.#lastRefusal.code)
    )
      return this.#lastRefusal;
    return new OutcomeUnknownError(`transaction ${this.transactionId} has no verified outcome: ${cause}`, {
      cause,
    });
  }
}
