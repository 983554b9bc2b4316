// Pays and cancels IDs before protocol version 6: docs/payment-ids-before-version-6.md.
import type { NodeConnection } from "./api.js";
import { findCancelAsset, selectAccountSigners } from "./cancels.js";
import { ApiError, InconclusiveRefusalError, OutcomeUnknownError, RefusalError } from "./errors.js";
import { deriveKeyOfId, type KeyStatus } from "./idempotency.js";
import type { Signer } from "./keys.js";
import type { RequestRunner } from "./nodes.js";
import type { Cancel, Payment } from "./operations.js";
import { isHistoryMissing, throwLookupError, type PaymentContext } from "./payment-context.js";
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
import type { Receipt } from "./receipt.js";
import { Release4Search } from "./release4-search.js";

/** Version 6 became active before a transaction of the call succeeded, so the call continues in its formats. */
export class RecordsActiveError extends Error {}

/** Removes what only a payment of version 6 carries. */
function omitRecordDetails(payment: Payment): Payment {
  return {
    ...payment,
    paymentId: undefined,
    createdMs: undefined,
    messageDigest: undefined,
    hasRecordFormat: false,
  };
}

/** Both calls may throw RecordsActiveError. */
export class KeyedPayments {
  readonly #release4Search: Release4Search;

  constructor(private readonly context: PaymentContext) {
    this.#release4Search = new Release4Search(context.pool);
  }

  async payOnce(
    paymentId: string,
    payment: Payment,
    signers: readonly Signer[],
  ): Promise<PaymentResult & { release4KeyError?: unknown }> {
    const hasMessageDigest = payment.messageDigest !== undefined;
    payment = omitRecordDetails(payment);
    const keyed = await this.#selectKeyBeforeActivation(paymentId, payment, signers, false);
    if (hasMessageDigest)
      throw new InconclusiveRefusalError(
        new RefusalError("feature_not_active", "a messageDigest needs protocol version 6"),
      );
    const { current } = attachPaymentId(paymentId, payment, signers);
    const result = await this.#resolvePayment(
      keyed,
      await this.#submitWithKey(paymentId, keyed.payment, signers),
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
  }

  async cancelPayment(
    paymentId: string,
    payment: Payment,
    signers: readonly Signer[],
  ): Promise<CancelResult> {
    payment = omitRecordDetails(payment);
    const result = await this.#cancelSelectedKey(paymentId, payment, signers);
    if (result.isPaid || (await this.#closeRelease4Key(paymentId, payment, signers)) !== "consumed")
      return result;
    // If its own read of the consumed key is denied, #cancelSelectedKey selects the canceled key of the ID.
    const secondResult = await this.#cancelSelectedKey(paymentId, payment, signers);
    if (secondResult.isPaid) return secondResult;
    throw new OutcomeUnknownError("the key of release 4 is consumed, but a second read of that key failed");
  }

  async #cancelSelectedKey(
    paymentId: string,
    payment: Payment,
    signers: readonly Signer[],
  ): Promise<CancelResult> {
    const keyed = await this.#selectKeyBeforeActivation(paymentId, payment, signers, true);
    const {
      account,
      payment: { idempotencyKey },
    } = keyed;
    const assetId = (await findCancelAsset(this.context.readState, keyed)) ?? 0;
    let receipt: Receipt;
    try {
      receipt = await this.#submitWithKey(
        paymentId,
        { type: "cancel", account, idempotencyKey, assetId },
        signers,
      );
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

  /** The reads may reveal the activation, after which an account that has not migrated must pay no ID. */
  async #selectKeyBeforeActivation(
    paymentId: string,
    payment: Payment,
    signers: readonly Signer[],
    isCancel: boolean,
  ): Promise<KeyedPayment> {
    return this.#selectKey(paymentId, payment, signers, isCancel).finally(() => {
      if (this.context.pool.hasPaymentRecords) throw new RecordsActiveError();
    });
  }

  /** The transaction may commit after the activation. The ledger then fails it if the account has migrated meanwhile. */
  async #submitWithKey(
    paymentId: string,
    operation: KeyedPayment["payment"] | ({ type: "cancel" } & Cancel),
    signers: readonly Signer[],
  ): Promise<Receipt> {
    const receipt = await this.context.signAndSubmit({ ...operation, hasRecordFormat: false }, signers);
    // A record may have consumed the key of the ID, and only version 6 compares it with the contents.
    const mayHaveRecord =
      this.context.pool.hasPaymentRecords && operation.idempotencyKey === deriveKeyOfId(paymentId);
    if (receipt.code === "migrated" || (receipt.code === "key_consumed" && mayHaveRecord))
      throw new RecordsActiveError();
    return receipt;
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
        ? await selectAccountSigners(this.context.readState, account, signers)
        : signers;
    const assetId = await findCancelAsset(this.context.readState, release4);
    if (!accountSigners || assetId === undefined) return status;
    return this.context.cancelKey(
      { account, idempotencyKey, assetId, hasRecordFormat: false },
      accountSigners,
    );
  }

  /** With toleratesDenial, returns undefined if the token excludes the payer of a settlement's first leg. */
  async #fetchRelease4Status(
    { account, payment }: KeyedPayment,
    toleratesDenial: boolean,
  ): Promise<KeyStatus["status"] | undefined> {
    if (toleratesDenial) {
      // A read with failover would retry a failed endpoint until the call's deadline.
      const request = { address: account, idempotency_keys: [payment.idempotencyKey], min_height: "0" };
      let isDenied = false;
      const outcome = await this.context.pool.tryEachEndpoint(
        async (_url: string, runRequest: RequestRunner) => {
          try {
            await runRequest((node: NodeConnection) => node.callMethod("GetKeyStatuses", request));
          } catch (error) {
            isDenied ||= error instanceof ApiError && error.status === "permission_denied";
            throw error;
          }
        },
      );
      if (isDenied && outcome !== "completed") return undefined;
    }
    return this.#fetchPaymentKeyStatus(account, payment.idempotencyKey);
  }

  async #fetchPaymentKeyStatus(account: string, key: string): Promise<KeyStatus["status"]> {
    return (await this.context.getKeyStatus(account, key).catch(throwLookupError)).status;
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
    const consumer = await this.context
      .getKeyStatus(account, payment.idempotencyKey)
      .then(({ lastWriteHeight }) => fetchConsumer(this.context.pool, keyed, lastWriteHeight))
      .catch((cause) => {
        // Any other failure may hide a conflict that a repetition would show.
        if (isHistoryMissing(cause)) throw new PaymentConsumedError(cause);
        throwLookupError(cause);
      });
    if (!consumer) throw new PaymentConsumedError("the migration of the account listed it");
    if (!hasSameContents(consumer.payment, payment))
      throw new PaymentConflictError(consumer.payment, consumer.receipt);
    return consumer.receipt;
  }
}
