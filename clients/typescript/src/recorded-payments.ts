// Pays and cancels IDs from protocol version 6, whose receipts tell the outcome.
import { findCancelAsset, findHeldAsset, selectAccountSigners } from "./cancels.js";
import { OutcomeUnknownError } from "./errors.js";
import type { Return } from "./hold-formats.js";
import type { Signer } from "./keys.js";
import type { Migrations } from "./migration.js";
import type { Operation, Payment } from "./operations.js";
import { throwLookupError, type PaymentContext } from "./payment-context.js";
import { resolveStatus, type IdentifiedPayment } from "./payment-status.js";
import {
  AccountRequiredError,
  fetchConsumer,
  NotMigratedError,
  PaymentConflictError,
  PaymentConsumedError,
  PaymentTooOldError,
  type Consumer,
  type PaymentResult,
} from "./payments.js";
import type { Receipt } from "./receipt.js";
import { RECORDS_VERSION } from "./record-details.js";

export class RecordedPayments {
  constructor(
    private readonly context: PaymentContext,
    private readonly migrations: Migrations,
  ) {}

  async payOnce(
    identified: IdentifiedPayment,
    payment: Payment,
    signers: readonly Signer[],
  ): Promise<PaymentResult> {
    const { paymentId, accounts } = identified;
    // The legs keep their order, on which the key of release 4 depends.
    const operation = { ...payment, paymentId, account: payment.account && accounts[0] };
    const receipt = await this.submitAfterMigration(operation, accounts, signers);
    if (receipt.code === "succeeded") return createResult(identified, "paid", receipt, receipt);
    return this.#resolveFailure(identified, receipt);
  }

  /** identified has no contents, so it cannot resolve an ID that an earlier format has paid. That format was no return. */
  async submitReturn(
    identified: IdentifiedPayment,
    operation: Return,
    signers: readonly Signer[],
  ): Promise<PaymentResult> {
    const receipt = await this.submitAfterMigration(operation, identified.accounts, signers);
    if (receipt.code === "succeeded") return createResult(identified, "paid", receipt, receipt);
    if (receipt.code === "key_consumed") throw await this.#createConflictError(identified);
    return this.#resolveFailure(identified, receipt);
  }

  /** explicitAccount is the account that the caller has named, if any. */
  async cancelPayment(
    identified: IdentifiedPayment,
    explicitAccount: string | undefined,
    signers: readonly Signer[],
  ): Promise<PaymentResult> {
    const { paymentId, owner, createdMs, payment } = identified;
    const { readState, pool } = this.context;
    const isSettlement = payment?.type === "settlement";
    // The ledger would mark the keys of a settlement's other accounts as delegates.
    if (isSettlement) signers = (await selectAccountSigners(readState, owner, signers)) ?? signers;
    const assetId = await (payment
      ? findCancelAsset(readState, { account: owner, payment })
      : findHeldAsset(readState, owner, []));
    const account = isSettlement ? owner : explicitAccount;
    const cancel = { type: "cancel", account, paymentId, createdMs, assetId: assetId ?? 0 } as const;
    const receipt = await this.submitAfterMigration(cancel, [owner], signers);
    if (receipt.code !== "succeeded") {
      const result = await this.#resolveFailure(identified, receipt);
      if (result.status === "open")
        throw new Error(`cancel of payment ID ${paymentId} of account ${owner} failed: ${receipt.code}`);
      return result;
    }
    // A cancel has no contents, so the ledger has not read the key of release 4. After the migration, that key is final.
    if (payment && pool.genesisVersion < RECORDS_VERSION) return this.#resolveFromState(identified, receipt);
    return createResult(identified, "canceled", receipt);
  }

  /** Returns the successful payment with the ID's key, or undefined if there is none. */
  async findPayment({ owner, idempotencyKey }: IdentifiedPayment): Promise<Consumer | undefined> {
    const { status, lastWriteHeight } = await this.context.getKeyStatus(owner, idempotencyKey);
    if (status !== "consumed") return undefined;
    return fetchConsumer(this.context.pool, { account: owner, payment: { idempotencyKey } }, lastWriteHeight);
  }

  async submitAfterMigration(
    operation: Operation,
    accounts: string[],
    signers: readonly Signer[],
  ): Promise<Receipt> {
    const receipt = await this.context.signAndSubmit(operation, signers);
    if (receipt.code !== "not_migrated" || !(await this.migrations.migrateAsPlanned(accounts, signers)))
      return receipt;
    return this.context.signAndSubmit(operation, signers);
  }

  async #resolveFailure(identified: IdentifiedPayment, receipt: Receipt): Promise<PaymentResult> {
    switch (receipt.code) {
      case "already_paid":
        return createResult(identified, "paid", receipt);
      case "key_canceled":
        return createResult(identified, "canceled", receipt);
      case "key_consumed":
        return this.#resolveFromState(identified, receipt);
      case "payment_conflict":
        throw await this.#createConflictError(identified);
      case "too_old":
        throw new PaymentTooOldError(receipt);
      case "not_migrated":
        throw new NotMigratedError(identified.accounts, receipt);
      case "account_required":
        throw new AccountRequiredError(receipt);
      default:
        return createResult(identified, "open", receipt);
    }
  }

  /** Requires that receipt shows the ID as closed. */
  async #resolveFromState(identified: IdentifiedPayment, receipt: Receipt): Promise<PaymentResult> {
    const { status, consumer } = await resolveStatus(this.context.pool, identified).catch(throwLookupError);
    if (status === "paid" || status === "settled")
      return createResult(identified, "paid", receipt, consumer?.receipt);
    if (status === "reserved" || status === "rejected" || status === "expired")
      throw new RangeError(
        `the payment ID is that of a hold, which its payer cannot cancel, and which is ${status}`,
      );
    if (status === "conflict") throw await this.#createConflictError(identified, consumer);
    if (status === "consumed" || receipt.code === "key_consumed")
      throw new PaymentConsumedError(
        "its block or record is pruned or denied, or the account's migration listed it",
      );
    if (status === "canceled") return createResult(identified, status, receipt);
    // The watermark may also have passed createdMs since the receipt, which a repetition reports.
    throw new OutcomeUnknownError(
      "the payment ID is closed, but release 4 may have paid it: repeat the call with a token that serves " +
        `the accounts ${identified.accounts.join(", ")}`,
    );
  }

  /** The conflict is proven. The earlier payment only explains it, so its lookup is short and may fail. */
  async #createConflictError(
    identified: IdentifiedPayment,
    consumer?: Consumer,
  ): Promise<PaymentConflictError> {
    const { pool } = this.context;
    const deadline = Math.min(pool.getDeadline(), performance.now() + pool.attemptTimeoutMs);
    consumer ??= await pool.runUntil(deadline, () => this.findPayment(identified)).catch(() => undefined);
    return new PaymentConflictError(consumer?.payment, consumer?.receipt);
  }
}

function createResult(
  { owner, idempotencyKey }: IdentifiedPayment,
  status: PaymentResult["status"],
  receipt: Receipt,
  paidReceipt?: Receipt,
): PaymentResult {
  return {
    account: owner,
    idempotencyKey,
    status,
    isPaid: status === "paid",
    receipt,
    ...(paidReceipt && { paidReceipt }),
  };
}
