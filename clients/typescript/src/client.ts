// Signing, submission and verified reads.
import { validateTrustedBlock, type TrustedBlock } from "./ancestry.js";
import { runSubmissions } from "./batch.js";
import { KeyedPayments, RecordsActiveError } from "./before-version6.js";
import { createKeyQuery, readCurrentState, type StateQuery } from "./current-state.js";
import { encodeBytes32, hexToBytes } from "./encoding.js";
import { OutcomeUnknownError, RefusalError, requireInRange } from "./errors.js";
import type { Hold } from "./hold-formats.js";
import { streamHolds, type HoldBatch, type HoldQuery } from "./hold-stream.js";
import {
  Holds,
  selectStartMs,
  type HoldResult,
  type HoldState,
  type Repayment,
  type Reservation,
} from "./holds.js";
import type { KeyStatus } from "./idempotency.js";
import { fetchKeyStatuses } from "./key-statuses.js";
import { formatAddress, parseAddress, selectAccount, type Signer } from "./keys.js";
import { waitForReceipt } from "./lookup.js";
import { Migrations, type AccountMigration, type MigrationPlanner } from "./migration.js";
import { NodePool } from "./nodes.js";
import type { Cancel, Operation, Payment } from "./operations.js";
import { throwLookupError, type PaymentContext } from "./payment-context.js";
import {
  identifyPayment,
  resolveStatus,
  type PaymentStatus,
  type UnspecifiedPayment,
} from "./payment-status.js";
import type { CancelResult, PaymentResult } from "./payments.js";
import { encodeReceiptFile, type CommittedTransaction } from "./receipt-file.js";
import { splitReceipt, type Receipt } from "./receipt.js";
import { reconcileStatements, type Reconciliation, type ReconciliationQuery } from "./reconciliation.js";
import { RecordedPayments } from "./recorded-payments.js";
import { computeBalanceKey, computeHeldKey, decodeBalance } from "./state.js";
import { fetchStatement, type StatementPage, type StatementQuery } from "./statement.js";
import { SubmissionQueue } from "./submission-queue.js";
import { Submission, type Outcome, type SubmitOptions } from "./submission.js";
import { DEFAULT_VALIDITY_MS, signTransaction } from "./transaction.js";

const MAX_BATCH_TRANSACTIONS = 10_000;
const MAX_BATCH_BYTES = 3_000_000;
const MAX_KEYS_PER_CALL = 128;

export interface ClientOptions {
  /** In hexadecimal, from a source that you trust. Everything else is verified against it. */
  genesisHash: string;
  /** Names the chain that the operators kept after a fork. */
  trustedBlock?: TrustedBlock;
  /** A token is sent only to its own URL, since nodes belong to different operators. */
  endpoints: readonly { url: string; token?: string }[];
  /** The limit of one call, failover included. 180 s by default, which outlasts the default expiry. */
  timeoutMs?: number;
  /** The limit at one node before the next is tried. 5 s by default, and doubled after a partial response. */
  attemptTimeoutMs?: number;
  /** The number of endpoints that are asked for a receipt before blocks prove "expired". By default up to 2. */
  expiryConfirmations?: number;
  /** The greatest accepted age of the header of a balance, a key status or a statement. 60 s by default. */
  maxStateAgeMs?: number;
  /**
   * Accepts balances and key statuses without a proof, so two faulty nodes, or one of at most two, can falsify
   * them. Set it only with a token that is limited to accounts. See journal/limited-tokens.md.
   */
  trustsNodeState?: boolean;
  /** Lets payOnce and cancelPayment migrate an account by themselves. See docs/payment-migration.md. */
  planMigration?: MigrationPlanner;
}

export interface Balance {
  /** What the account can spend. */
  amount: bigint;
  /** What its holds reserve in addition. */
  held: bigint;
  height: bigint;
  timeMs: bigint;
}

export class Client {
  readonly #options: Required<Pick<ClientOptions, "genesisHash" | "expiryConfirmations">>;
  readonly #pool: NodePool;
  readonly #queue: SubmissionQueue;
  readonly #migrations: Migrations;
  readonly #keyedPayments: KeyedPayments;
  readonly #recordedPayments: RecordedPayments;
  readonly #holds: Holds;
  /** Concurrent calls share it. */
  #clockSampling?: Promise<void>;

  constructor(options: ClientOptions) {
    encodeBytes32("genesisHash", hexToBytes(options.genesisHash));
    const endpoints = options.endpoints.map(({ url, token }) => {
      if (!/^https?:\/\//i.test(url))
        throw new RangeError(`endpoint ${JSON.stringify(url)} must start with http:// or https://`);
      return { url: new URL(url).href.replace(/\/$/, ""), token };
    });
    if (endpoints.length === 0) throw new RangeError("endpoints is empty");
    const distinctCount = new Set(endpoints.map(({ url }) => url)).size;
    const {
      genesisHash,
      timeoutMs = 180_000,
      attemptTimeoutMs = 5_000,
      maxStateAgeMs = 60_000,
      trustsNodeState = false,
      expiryConfirmations = Math.min(2, distinctCount),
    } = options;
    requireInRange("expiryConfirmations", expiryConfirmations, 1, distinctCount);
    const trustedBlock = options.trustedBlock && validateTrustedBlock(options.trustedBlock);
    this.#options = { genesisHash, expiryConfirmations };
    this.#pool = new NodePool({
      genesisHash,
      trustedBlock,
      trustsNodeState,
      endpoints,
      maxStateAgeMs,
      timeoutMs,
      attemptTimeoutMs,
    });
    const context: PaymentContext = {
      pool: this.#pool,
      readState: (key) =>
        readCurrentState(this.#pool, createKeyQuery(key)).then(({ values }) => values[0], throwLookupError),
      getKeyStatus: (account, key) => this.getKeyStatus(account, key),
      cancelKey: (cancel, signers) => this.cancelKey(cancel, signers),
      signAndSubmit: (operation, signers) => this.#signAndSubmit(operation, signers),
    };
    this.#queue = new SubmissionQueue(this.#pool);
    this.#migrations = new Migrations(context, options.planMigration);
    this.#keyedPayments = new KeyedPayments(context);
    this.#recordedPayments = new RecordedPayments(context, this.#migrations);
    this.#holds = new Holds(context, this.#recordedPayments);
  }

  /** Returns the network's current time, or the local time while no node supplies a header. */
  async estimateBlockTimeMs(): Promise<bigint> {
    if (this.#pool.clock.estimateTimeMs() === undefined)
      this.#clockSampling ??= this.#pool.sampleBlockTime().finally(() => (this.#clockSampling = undefined));
    if (this.#clockSampling) await this.#pool.waitUntilDeadline(this.#clockSampling);
    return this.#pool.clock.estimateTimeMs() ?? BigInt(Date.now());
  }

  /**
   * Returns a new transaction that expires two minutes after the block time. An idempotencyKey gets the format
   * that the network needs now, so sign again after the result "migrated".
   */
  async signTransaction(operation: Operation, signers: readonly Signer[]): Promise<Uint8Array> {
    const expiryMs = (await this.estimateBlockTimeMs()) + BigInt(DEFAULT_VALIDITY_MS);
    if ("idempotencyKey" in operation && operation.idempotencyKey !== undefined)
      operation = {
        ...operation,
        hasRecordFormat: operation.hasRecordFormat ?? this.#pool.hasPaymentRecords,
      };
    return signTransaction(operation, signers, { genesisHash: this.#options.genesisHash, expiryMs });
  }

  /** Returns the verified receipt, whose code may be a failure. Throws RefusalError or OutcomeUnknownError. */
  async submitTransaction(transaction: Uint8Array, options?: SubmitOptions): Promise<Receipt> {
    const [outcome] = await this.submitBatch([transaction], options);
    if (outcome instanceof Error) throw outcome;
    return outcome!;
  }

  /** Returns one outcome per transaction, in order. A batch is not atomic. */
  async submitBatch(transactions: readonly Uint8Array[], options: SubmitOptions = {}): Promise<Outcome[]> {
    if (transactions.length === 0) return [];
    requireInRange("transaction count", transactions.length, 1, MAX_BATCH_TRANSACTIONS);
    const byteCount = transactions.reduce((sum, transaction) => sum + transaction.length, 0);
    requireInRange("batch size in bytes", byteCount, 1, MAX_BATCH_BYTES);
    const submissions = transactions.map((transaction) => this.#createSubmission(transaction, options));
    return this.#pool.runWithDeadline(() => runSubmissions(this.#pool, submissions));
  }

  #createSubmission(transaction: Uint8Array, options: SubmitOptions): Submission {
    return new Submission(transaction, this.#options.genesisHash, this.#options.expiryConfirmations, options);
  }

  /**
   * Pays at most once for each paymentId of an account. After an error or a crash, call it again.
   * From protocol version 6, a first payment is one transaction and no read, and concurrent calls share requests.
   * Besides the errors of submitTransaction, it throws PaymentConflictError, PaymentConsumedError,
   * PaymentTooOldError, NotMigratedError and AccountRequiredError.
   *
   * Before version 6, release4KeyError means that the ID is closed, but that its key of release 4 was not
   * canceled. If it is a PaidByRelease4TooError, the ID was paid twice.
   */
  async payOnce(
    paymentId: string,
    payment: Payment,
    signers: readonly Signer[],
  ): Promise<PaymentResult & { release4KeyError?: unknown }> {
    const identified = identifyPayment(paymentId, payment, signers);
    return this.#runInActiveFormat(
      () => this.#keyedPayments.payOnce(paymentId, payment, signers),
      () => this.#recordedPayments.payOnce(identified, payment, signers),
    );
  }

  /**
   * Closes paymentId. The status is then "canceled", unless the payment succeeded first.
   * For a settlement, signers must be those of its lowest debited address.
   * From protocol version 6, payment may omit the contents, about which "paid" then says nothing.
   */
  async cancelPayment(
    paymentId: string,
    payment: Payment | UnspecifiedPayment,
    signers: readonly Signer[],
  ): Promise<CancelResult> {
    const identified = identifyPayment(paymentId, payment, signers);
    return this.#runInActiveFormat<CancelResult>(
      async () => {
        if (payment.type !== undefined) return this.#keyedPayments.cancelPayment(paymentId, payment, signers);
        if (await this.hasPaymentRecords().catch(throwLookupError)) throw new RecordsActiveError();
        throw new RangeError("before protocol version 6, a cancel needs the contents of the payment");
      },
      () => this.#recordedPayments.cancelPayment(identified, payment.account, signers),
    );
  }

  /** The ledger checks the keys of the earlier formats, so an ID is paid once whatever became of runKeyed. */
  #runInActiveFormat<T>(runKeyed: () => Promise<T>, runRecorded: () => Promise<T>): Promise<T> {
    return this.#pool.runWithDeadline(async () => {
      // Signing needs this header anyway.
      if (!this.#pool.hasPaymentRecords) await this.estimateBlockTimeMs();
      if (this.#pool.hasPaymentRecords) return runRecorded();
      return runKeyed().catch((error: unknown) => {
        if (!(error instanceof RecordsActiveError)) throw error;
        return runRecorded();
      });
    });
  }

  /**
   * Returns the proven status of paymentId, for its payer or its payee, from nodes of release 6 or later.
   * payment.account is the payer, unless it is a settlement. If payment omits the contents, "paid" says nothing
   * about them. Without the createdMs of a dated payment, one whose record has been pruned reads as "open".
   *
   * A token that is limited to the payee needs the contents and trustsNodeState, and gets "paid" or "unknown".
   */
  async getPaymentStatus(paymentId: string, payment: Payment | UnspecifiedPayment): Promise<PaymentStatus> {
    const identified = identifyPayment(paymentId, payment, []);
    const { consumer: _, ...status } = await this.#pool.runWithDeadline(() =>
      resolveStatus(this.#pool, identified),
    );
    return status;
  }

  /**
   * Returns the payment that paid paymentId from account, or undefined if the state shows none. It does
   * not find a payment of release 4, and throws ApiError if no endpoint has the block.
   */
  async findPayment(
    paymentId: string,
    account: string,
  ): Promise<{ payment: Payment; receipt: Receipt } | undefined> {
    const identified = identifyPayment(paymentId, { account }, []);
    return this.#pool.runWithDeadline(() => this.#recordedPayments.findPayment(identified));
  }

  /**
   * Reserves at most once for each paymentId of an account, from protocol version 6. After OutcomeUnknownError or a crash, call
   * it again. It throws TransactionFailedError, and HoldEndedError for the repetition of a hold that was rejected or has expired.
   */
  async reserve(
    paymentId: string,
    reservation: Reservation,
    signers: readonly Signer[],
  ): Promise<HoldResult> {
    return this.#pool.runWithDeadline(async () => {
      const deadlineMs =
        reservation.deadlineMs ?? selectStartMs(await this.estimateBlockTimeMs()) + reservation.durationMs;
      return this.#holds.reserve({ ...reservation, type: "reserve", paymentId, deadlineMs }, signers);
    });
  }

  /** Pays all or `amount` of a hold. It throws as reserve does, unless this call or an earlier one has settled that amount. */
  async settleHold(
    hold: Hold,
    options: { amount?: bigint; preimage?: Uint8Array; account?: string },
    signers: readonly Signer[],
  ): Promise<HoldResult> {
    const operation = { ...options, type: "settle", hold, amount: options.amount ?? hold.amount } as const;
    return this.#pool.runWithDeadline(() => this.#holds.endHold(operation, signers));
  }

  /** Releases a hold. It throws as reserve does, unless the hold is then rejected, whatever the reason. */
  async rejectHold(
    hold: Hold,
    options: { reason?: string; account?: string },
    signers: readonly Signer[],
  ): Promise<HoldResult> {
    return this.#pool.runWithDeadline(() =>
      this.#holds.endHold({ ...options, type: "reject", hold }, signers),
    );
  }

  /** Returns the proven state of a hold, or undefined if the payer has none with this ID or the token covers none of its parties. */
  async getHold(payer: string, paymentId: string): Promise<HoldState | undefined> {
    return this.#holds.getHold(payer, paymentId);
  }

  /**
   * Yields each beginning and end of a hold once, in order, also across failover, as soon as its block is committed.
   * It reads the account's statement, so that none is omitted is the node's claim. It yields a batch at least for each
   * new block, and throws after timeoutMs without one: resume it from the last `next`.
   */
  streamHolds(query: HoldQuery): AsyncGenerator<HoldBatch, void> {
    return streamHolds(this.#pool, { ...query, address: formatAddress(parseAddress(query.address)) });
  }

  /** Is payOnce for a return of a transfer or a settled hold. */
  async returnPayment(
    paymentId: string,
    repayment: Repayment,
    signers: readonly Signer[],
  ): Promise<PaymentResult> {
    return this.#pool.runWithDeadline(() => this.#holds.returnPayment(paymentId, repayment, signers));
  }

  /** Reports whether protocol version 6 is active. Once it is, the call reads nothing. */
  async hasPaymentRecords(): Promise<boolean> {
    // Any proof has the latest header.
    if (!this.#pool.hasPaymentRecords)
      await this.#pool.runWithFailover((node) => this.#pool.fetchLatestHeader(node));
    return this.#pool.hasPaymentRecords;
  }

  /**
   * Closes release4Ids, and then ends the account's use of the keyed formats of version 4. Returns the receipt of
   * the last transaction, and throws unless all have succeeded. It is safe to repeat, also to close more IDs.
   */
  async migrateAccount(
    { account, release4Ids }: AccountMigration,
    signers: readonly Signer[],
  ): Promise<Receipt> {
    const address = selectAccount(account, signers);
    return this.#pool.runWithDeadline(() => this.#migrations.migrateAccount(address, release4Ids, signers));
  }

  /**
   * Closes an idempotency key of the signer's account. "consumed" means that a payment succeeded first.
   * Of the settlements of format version 4, it stops only those whose first leg debits the account.
   */
  async cancelKey(cancel: Cancel, signers: readonly Signer[]): Promise<"canceled" | "consumed"> {
    const { code } = await this.#pool.runWithDeadline(async () => {
      const receipt = await this.#signAndSubmit({ ...cancel, type: "cancel" }, signers);
      if (receipt.code !== "migrated") return receipt;
      return this.#signAndSubmit({ ...cancel, type: "cancel", hasRecordFormat: true }, signers);
    });
    if (code === "succeeded") return "canceled";
    if (code === "key_consumed") return "consumed";
    throw new Error(`cancel of idempotency key ${cancel.idempotencyKey} failed: ${code}`);
  }

  /** Returns the receipt of a transaction that anyone has submitted. Throws OutcomeUnknownError without one. */
  async waitForReceipt(transactionId: string): Promise<Receipt> {
    return waitForReceipt(this.#pool, transactionId);
  }

  /** Returns a page of verified entries. That none is omitted is the node's claim. */
  async getStatement(query: StatementQuery): Promise<StatementPage> {
    const address = formatAddress(parseAddress(query.address));
    return this.#pool.runWithFailover((node) => fetchStatement(this.#pool, node, { ...query, address }));
  }

  /**
   * Returns the entries between two balances. They must add up to the difference, and be equal at every
   * endpoint that has the index. Only entries that sum to zero, and that all of them omit, can be missing.
   * timeoutMs limits the time between two entries, so a statement can have any length.
   */
  async reconcileStatement(query: ReconciliationQuery): Promise<Reconciliation> {
    const address = formatAddress(parseAddress(query.address));
    return reconcileStatements(this.#pool, { ...query, address });
  }

  /** Returns the contents of a file that `nerova receipt verify` checks without a node. */
  async exportReceipts(entries: readonly CommittedTransaction[]): Promise<Uint8Array> {
    return this.#pool.runWithFailover(async (node) => {
      for (const { receipt } of entries)
        await this.#pool.verifyHeader(node, splitReceipt(receipt.encoded).certifiedHeader);
      return encodeReceiptFile(entries, await this.#pool.getChain(node));
    });
  }

  /** Returns a proven balance at minHeight or later, and no older than any earlier result of this client. */
  async getBalance(address: string, assetId: number, minHeight = 0n): Promise<Balance> {
    const key = computeBalanceKey(address, assetId);
    const query: StateQuery = {
      keys: [key, computeHeldKey(key)],
      fetchProofs: async (node, height) => {
        const { proof } = await node.callMethod("GetBalance", {
          address,
          asset_id: assetId,
          min_height: `${height}`,
        });
        return { certifiedHeader: proof?.certified_header, proofs: [proof?.proof, proof?.proof] };
      },
    };
    const { header, values } = await readCurrentState(this.#pool, query, minHeight);
    return {
      amount: decodeBalance(values[0]),
      held: decodeBalance(values[1]),
      height: header.height,
      timeMs: header.timeMs,
    };
  }

  /** Returns the proven status of an idempotency key of the paying account. That of an ID includes its record. */
  async getKeyStatus(address: string, key: string): Promise<KeyStatus> {
    return (await this.getKeyStatuses(address, [key]))[0]!;
  }

  /** Returns one status for each key, in order. The statuses can be of different blocks. */
  async getKeyStatuses(address: string, keys: readonly string[]): Promise<KeyStatus[]> {
    return this.#pool.runWithDeadline(async () => {
      const statuses: KeyStatus[] = [];
      while (statuses.length < keys.length) {
        const remainingKeys = keys.slice(statuses.length, statuses.length + MAX_KEYS_PER_CALL);
        statuses.push(...(await fetchKeyStatuses(this.#pool, address, remainingKeys)));
      }
      return statuses;
    });
  }

  async #signAndSubmit(operation: Operation, signers: readonly Signer[]): Promise<Receipt> {
    try {
      const transaction = await this.#pool.waitUntilDeadline(this.signTransaction(operation, signers));
      if (!transaction) throw new OutcomeUnknownError("the signers did not answer within timeoutMs");
      if (!this.#pool.hasPaymentRecords) return await this.submitTransaction(transaction);
      const outcome = await this.#queue.submit(
        this.#createSubmission(transaction, { isFirstSubmission: true }),
      );
      if (outcome instanceof Error) throw outcome;
      return outcome;
    } catch (error) {
      if (!(error instanceof RefusalError && error.code === "expired")) throw error;
      throw new OutcomeUnknownError(
        `another transaction with the ID or idempotency key may have succeeded: ${error.message}`,
      );
    }
  }
}
