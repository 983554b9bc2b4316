// Signing, submission and verified reads.
import { validateTrustedBlock, type TrustedBlock } from "./ancestry.js";
import { runSubmissions } from "./batch.js";
import { findCancelAsset, selectAccountSigners, type StateReader } from "./cancels.js";
import { createKeyQuery, readCurrentState, type StateQuery } from "./current-state.js";
import { encodeBytes32, hexToBytes } from "./encoding.js";
import {
  ApiError,
  InconclusiveRefusalError,
  OutcomeUnknownError,
  RefusalError,
  requireInRange,
} from "./errors.js";
import { computeRangeKey, decodeKeyStatus, type KeyStatus } from "./idempotency.js";
import { formatAddress, parseAddress, type Signer } from "./keys.js";
import { waitForReceipt } from "./lookup.js";
import type { NodeConnection } from "./api.js";
import { NodePool, type RequestRunner } from "./nodes.js";
import type { Cancel, Operation, Payment } from "./operations.js";
import { adoptKey, attachPaymentId, type KeyedPayment } from "./payment-id.js";
import {
  fetchConsumer,
  hasSameContents,
  PaidByRelease4TooError,
  PaymentConflictError,
  PaymentConsumedError,
  type CancelResult,
  type PaymentResult,
} from "./payments.js";
import { encodeReceiptFile, type CommittedTransaction } from "./receipt-file.js";
import { splitReceipt, type Receipt } from "./receipt.js";
import { Release4Search } from "./release4-search.js";
import { computeBalanceKey, decodeBalance } from "./state.js";
import { reconcileStatements, type Reconciliation, type ReconciliationQuery } from "./reconciliation.js";
import { fetchStatement, type StatementPage, type StatementQuery } from "./statement.js";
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
}

export interface Balance {
  amount: bigint;
  height: bigint;
  timeMs: bigint;
}

export class Client {
  readonly #options: Required<Pick<ClientOptions, "genesisHash" | "expiryConfirmations">>;
  readonly #pool: NodePool;
  readonly #release4Search: Release4Search;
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
    this.#release4Search = new Release4Search(this.#pool);
  }

  /** Returns the network's current time, or the local time while no node supplies a header. */
  async estimateBlockTimeMs(): Promise<bigint> {
    if (this.#pool.clock.estimateTimeMs() === undefined) this.#clockSampling = this.#pool.sampleBlockTime();
    await this.#pool.waitUntilDeadline(this.#clockSampling);
    return this.#pool.clock.estimateTimeMs() ?? BigInt(Date.now());
  }

  /** Returns a new transaction that expires two minutes after the block time. */
  async signTransaction(operation: Operation, signers: readonly Signer[]): Promise<Uint8Array> {
    const expiryMs = (await this.estimateBlockTimeMs()) + BigInt(DEFAULT_VALIDITY_MS);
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
    const submissions = transactions.map(
      (transaction) =>
        new Submission(transaction, this.#options.genesisHash, this.#options.expiryConfirmations, options),
    );
    return this.#pool.runWithDeadline(() => runSubmissions(this.#pool, submissions));
  }

  /**
   * Pays at most once for each paymentId of an account. After an error or a crash, call it again.
   * Throws PaymentConflictError or PaymentConsumedError, besides the errors of submitTransaction.
   * release4KeyError means that the ID is closed, but that its key of release 4 was not canceled. If it is a
   * PaidByRelease4TooError, the ID was paid twice.
   */
  async payOnce(
    paymentId: string,
    payment: Payment,
    signers: readonly Signer[],
  ): Promise<PaymentResult & { release4KeyError?: unknown }> {
    return this.#pool.runWithDeadline(async () => {
      const keyed = await this.#selectKey(paymentId, payment, signers, false);
      const { current } = attachPaymentId(paymentId, payment, signers);
      const result = await this.#resolvePayment(
        keyed,
        await this.#submitWithKey(keyed.payment, signers),
        false,
      ).catch(async (error: unknown) => {
        try {
          // keyed may carry a consumed key of release 4 beside an open ID.
          if (await this.#isConsumed(current)) await this.#closeRelease4Key(paymentId, payment, signers);
        } catch {
          // error is the outcome of the payment, and a repetition retries the cancel.
        }
        throw error;
      });
      // An earlier build may have paid or canceled the ID, and left the old key open.
      if (result.status === "open") return result;
      try {
        if (
          (await this.#closeRelease4Key(paymentId, payment, signers)) === "consumed" &&
          (await this.#isConsumed(current))
        )
          throw new PaidByRelease4TooError();
        return result;
      } catch (release4KeyError) {
        return { ...result, release4KeyError };
      }
    });
  }

  /**
   * Closes paymentId. The status is then "canceled", unless the payment succeeded first.
   * For a settlement, signers must be those of its lowest debited address.
   */
  async cancelPayment(
    paymentId: string,
    payment: Payment,
    signers: readonly Signer[],
  ): Promise<CancelResult> {
    return this.#pool.runWithDeadline(async () => {
      const result = await this.#cancelSelectedKey(paymentId, payment, signers);
      if (result.isPaid || (await this.#closeRelease4Key(paymentId, payment, signers)) !== "consumed")
        return result;
      // If its own read of the consumed key is denied, #cancelSelectedKey selects the canceled key of the ID.
      const secondResult = await this.#cancelSelectedKey(paymentId, payment, signers);
      if (secondResult.isPaid) return secondResult;
      throw new OutcomeUnknownError("the key of release 4 is consumed, but a second read of that key failed");
    });
  }

  async #cancelSelectedKey(
    paymentId: string,
    payment: Payment,
    signers: readonly Signer[],
  ): Promise<CancelResult> {
    const keyed = await this.#selectKey(paymentId, payment, signers, true);
    const {
      account,
      payment: { idempotencyKey },
    } = keyed;
    const assetId = (await findCancelAsset(this.#readPaymentState, keyed)) ?? 0;
    let receipt: Receipt;
    try {
      receipt = await this.#submitWithKey({ type: "cancel", account, idempotencyKey, assetId }, signers);
    } catch (error) {
      // Release 4 may have paid a settlement with the key of another payer, for whom signers cannot act.
      const refusalCode =
        error instanceof InconclusiveRefusalError
          ? error.refusalCode
          : error instanceof RefusalError && error.code;
      if (refusalCode !== "unknown_sender" || !(await this.#isConsumed(keyed).catch(() => false)))
        throw error;
      const paidReceipt = await this.#fetchPaidReceipt(keyed);
      return { account, idempotencyKey, status: "paid", isPaid: true, paidReceipt };
    }
    const result = await this.#resolvePayment(keyed, receipt, true);
    if (result.status === "open")
      throw new Error(`cancel of payment ID ${paymentId} of account ${account} failed: ${receipt.code}`);
    return result;
  }

  /**
   * Closes an idempotency key of the signer's account. "consumed" means that a payment succeeded first.
   * It does not stop a settlement whose first leg debits another account.
   */
  async cancelKey(cancel: Cancel, signers: readonly Signer[]): Promise<"canceled" | "consumed"> {
    const { code } = await this.#pool.runWithDeadline(() =>
      this.#submitWithKey({ ...cancel, type: "cancel" }, signers),
    );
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
    const query: StateQuery = {
      keys: [computeBalanceKey(address, assetId)],
      fetchProofs: async (node, height) => {
        const { proof } = await node.callMethod("GetBalance", {
          address,
          asset_id: assetId,
          min_height: `${height}`,
        });
        return { certifiedHeader: proof?.certified_header, proofs: [proof?.proof] };
      },
    };
    const { header, values } = await readCurrentState(this.#pool, query, minHeight);
    return { amount: decodeBalance(values[0]), height: header.height, timeMs: header.timeMs };
  }

  /** Returns the proven status of an idempotency key of the paying account. Even a pruned node has it. */
  async getKeyStatus(address: string, key: string): Promise<KeyStatus> {
    return (await this.getKeyStatuses(address, [key]))[0]!;
  }

  /** Returns one status for each key, in order. The statuses can be of different blocks. */
  async getKeyStatuses(address: string, keys: readonly string[]): Promise<KeyStatus[]> {
    return this.#pool.runWithDeadline(async () => {
      const statuses: KeyStatus[] = [];
      while (statuses.length < keys.length) {
        statuses.push(
          ...(await this.#fetchKeyStatuses(
            address,
            keys.slice(statuses.length, statuses.length + MAX_KEYS_PER_CALL),
          )),
        );
      }
      return statuses;
    });
  }

  /** Returns the statuses of a non-empty prefix of keys. */
  async #fetchKeyStatuses(address: string, keys: string[]): Promise<KeyStatus[]> {
    const {
      header: { height, timeMs },
      values,
    } = await readCurrentState(this.#pool, {
      keys: keys.map((key) => computeRangeKey(address, key)),
      fetchProofs: async (node, minHeight) => {
        const request = { address, idempotency_keys: keys, min_height: `${minHeight}` };
        const { statuses = [], proofs, certified_header } = await node.callMethod("GetKeyStatuses", request);
        return {
          certifiedHeader: certified_header,
          proofs: statuses.map(({ proof_index = 0 }) => proofs?.[proof_index]),
        };
      },
    });
    return values.map((value, index) => ({ ...decodeKeyStatus(value, keys[index]!), height, timeMs }));
  }

  /**
   * If the key that release 4 derived is closed, or a statement shows that release 4 paid the ID with other
   * contents, the payment carries that key, so it cannot succeed.
   */
  async #selectKey(
    paymentId: string,
    payment: Payment,
    signers: readonly Signer[],
    isCancel: boolean,
  ): Promise<KeyedPayment> {
    const { current, release4 } = attachPaymentId(paymentId, payment, signers);
    const toleratesDenial = isCancel && release4.account !== current.account;
    const oldStatus = (await this.#fetchRelease4Status(release4, toleratesDenial)) ?? "open";
    // A cancel of the old key must neither hide a payment under the new one nor leave it open.
    const isCurrent =
      oldStatus === "open" ||
      (oldStatus === "canceled" &&
        (isCancel ||
          (await this.#fetchPaymentKeyStatus(current.account, current.payment.idempotencyKey)) !== "open"));
    if (oldStatus === "consumed") return release4;
    for (const earlier of await this.#release4Search.findPayments(paymentId, current).catch(throwLookupError))
      if ((await this.#isConsumed(earlier)) && !(await this.#isConsumed(current)))
        return adoptKey(payment, current.account, earlier);
    return isCurrent ? current : release4;
  }

  async #isConsumed({ account, payment }: KeyedPayment): Promise<boolean> {
    return (await this.#fetchPaymentKeyStatus(account, payment.idempotencyKey)) === "consumed";
  }

  /**
   * Cancels the key with which release 4 would pay, and returns its status. It does nothing until the key
   * of paymentId is closed: beside an open ID, every client would take that cancel for one of the payment.
   */
  async #closeRelease4Key(
    paymentId: string,
    payment: Payment,
    signers: readonly Signer[],
  ): Promise<KeyStatus["status"]> {
    const { current, release4 } = attachPaymentId(paymentId, payment, signers);
    const {
      account,
      payment: { idempotencyKey },
    } = release4;
    const status = await this.#fetchRelease4Status(release4, account !== current.account);
    if (status === undefined)
      throw new OutcomeUnknownError(
        `the payment ID is closed, but release 4 may have paid it with idempotency key ${idempotencyKey}, ` +
          `whose read got permission_denied: repeat the call with a node and a token that serve account ${account}`,
      );
    if (
      status !== "open" ||
      (await this.#fetchPaymentKeyStatus(current.account, current.payment.idempotencyKey)) === "open"
    )
      return status;
    // The key of a settlement belongs to the first leg's payer, who may not sign its cancel.
    const accountSigners =
      payment.type === "settlement"
        ? await selectAccountSigners(this.#readPaymentState, account, signers)
        : signers;
    const assetId = await findCancelAsset(this.#readPaymentState, release4);
    if (!accountSigners || assetId === undefined) return status;
    return this.cancelKey({ account, idempotencyKey, assetId }, accountSigners);
  }

  readonly #readPaymentState: StateReader = (key) =>
    readCurrentState(this.#pool, createKeyQuery(key)).then(({ values }) => values[0], throwLookupError);

  /** With toleratesDenial, returns undefined if the token excludes the payer of a settlement's first leg. */
  async #fetchRelease4Status(
    { account, payment }: KeyedPayment,
    toleratesDenial: boolean,
  ): Promise<KeyStatus["status"] | undefined> {
    if (toleratesDenial) {
      // A read with failover would retry a failed endpoint until the call's deadline.
      const request = { address: account, idempotency_keys: [payment.idempotencyKey], min_height: "0" };
      let isDenied = false;
      const outcome = await this.#pool.tryEachEndpoint(async (_url: string, runRequest: RequestRunner) => {
        try {
          await runRequest((node: NodeConnection) => node.callMethod("GetKeyStatuses", request));
        } catch (error) {
          isDenied ||= error instanceof ApiError && error.status === "permission_denied";
          throw error;
        }
      });
      if (isDenied && outcome !== "completed") return undefined;
    }
    return this.#fetchPaymentKeyStatus(account, payment.idempotencyKey);
  }

  async #fetchPaymentKeyStatus(account: string, key: string): Promise<KeyStatus["status"]> {
    return (await this.getKeyStatus(account, key).catch(throwLookupError)).status;
  }

  async #resolvePayment(keyed: KeyedPayment, receipt: Receipt, isCancel: boolean): Promise<PaymentResult> {
    const { account, payment } = keyed;
    const unpaid = { account, idempotencyKey: payment.idempotencyKey, receipt, isPaid: false };
    if (receipt.code === (isCancel ? "succeeded" : "key_canceled")) return { ...unpaid, status: "canceled" };
    if (receipt.code === "succeeded")
      return { ...unpaid, status: "paid", isPaid: true, paidReceipt: receipt };
    if (receipt.code !== "key_consumed") return { ...unpaid, status: "open" };
    return { ...unpaid, status: "paid", isPaid: true, paidReceipt: await this.#fetchPaidReceipt(keyed) };
  }

  /** Requires that the key of keyed is consumed. Throws PaymentConflictError or PaymentConsumedError. */
  async #fetchPaidReceipt(keyed: KeyedPayment): Promise<Receipt> {
    const { account, payment } = keyed;
    const consumer = await this.getKeyStatus(account, payment.idempotencyKey)
      .then(({ lastWriteHeight }) => fetchConsumer(this.#pool, keyed, lastWriteHeight))
      .catch((cause) => {
        // Any other failure may hide a conflict that a repetition would show.
        if (isHistoryMissing(cause)) throw new PaymentConsumedError(cause);
        throwLookupError(cause);
      });
    if (!hasSameContents(consumer.payment, payment))
      throw new PaymentConflictError(consumer.payment, consumer.receipt);
    return consumer.receipt;
  }

  async #submitWithKey(operation: Operation, signers: readonly Signer[]): Promise<Receipt> {
    try {
      const transaction = await this.#pool.waitUntilDeadline(this.signTransaction(operation, signers));
      if (!transaction) throw new OutcomeUnknownError("the signers did not answer within timeoutMs");
      return await this.submitTransaction(transaction);
    } catch (error) {
      if (!(error instanceof RefusalError && error.code === "expired")) throw error;
      throw new OutcomeUnknownError(
        `another transaction with the idempotency key may have succeeded: ${error.message}`,
      );
    }
  }
}

/** Reports whether the nodes have pruned a block, or deny it to the token. */
function isHistoryMissing(error: unknown): boolean {
  if (error instanceof RefusalError) return error.code === "pruned" || error.code === "not_indexed";
  return error instanceof ApiError && (error.status === "not_found" || error.status === "permission_denied");
}

/** Gives the error of a read the meaning of those of submitTransaction. */
function throwLookupError(cause: unknown): never {
  // A proxy's HTTP 404 and a node that has missed the upgrade give this error too.
  if (cause instanceof ApiError && cause.status === "unimplemented")
    throw new InconclusiveRefusalError(
      new RefusalError("feature_not_active", `a payment ID needs protocol version 4: ${cause.message}`),
    );
  throw new OutcomeUnknownError(`look up earlier payments: ${cause}`, { cause });
}
