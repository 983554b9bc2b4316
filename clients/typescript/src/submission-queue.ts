// Lets the concurrent payments of a client share their requests.
import { runSubmissions } from "./batch.js";
import type { NodePool } from "./nodes.js";
import type { Outcome, Submission } from "./submission.js";

interface Batch {
  submissions: Submission[];
  /** The latest deadline of the calls that have joined. */
  deadline: number;
  completion: Promise<unknown>;
}

/** Sends the submissions of one turn of the event loop as one batch. */
export class SubmissionQueue {
  #openBatch?: Batch;

  constructor(private readonly pool: NodePool) {}

  /** Returns a receipt as soon as it is verified, and any other outcome once the batch or the call has ended. */
  async submit(submission: Submission): Promise<Outcome> {
    const batch = (this.#openBatch ??= this.#createBatch());
    batch.submissions.push(submission);
    batch.deadline = Math.max(batch.deadline, this.pool.getDeadline());
    await this.pool.waitUntilDeadline(Promise.race([submission.waitForReceipt(), batch.completion]));
    return submission.getFinalOutcome(submission.lastFailure ?? new Error("the call exceeded timeoutMs"));
  }

  #createBatch(): Batch {
    const batch: Batch = {
      submissions: [],
      deadline: 0,
      completion: new Promise((resolve) => setImmediate(resolve)).then(() => {
        this.#openBatch = undefined;
        return this.pool.runUntil(batch.deadline, () => runSubmissions(this.pool, batch.submissions));
      }),
    };
    return batch;
  }
}
