// Reserves, settles and rejects holds, and returns payments.
import { readCurrentState } from "./current-state.js";
import { equalBytes } from "./encoding.js";
import { InconclusiveRefusalError, RefusalError } from "./errors.js";
import {
  encodeHold,
  findHold,
  isSameAddress,
  type Hold,
  type HoldEnding,
  type Original,
  type Reserve,
  type Return,
} from "./hold-formats.js";
import { deriveKeyOfId, validatePaymentId } from "./idempotency.js";
import { formatAddress, parseAddress, selectAccount, type Signer } from "./keys.js";
import { throwLookupError, type PaymentContext } from "./payment-context.js";
import type { Operation } from "./operations.js";
import { identifyPayment, type IdentifiedPayment } from "./payment-status.js";
import type { PaymentResult } from "./payments.js";
import type { Receipt } from "./receipt.js";
import type { RecordedPayments } from "./recorded-payments.js";
import { computeRecordKey, decodeRecord, findHoldStatus, type HoldStatus } from "./records.js";
import { fetchStatement, fetchStatementRange } from "./statement.js";

/** Without deadlineMs, the hold ends durationMs after the current block time. */
export type Reservation = Omit<Reserve, "type" | "paymentId" | "deadlineMs"> & { deadlineMs?: bigint };

/** Without `original`, the client looks it up, which for a transfer needs the payer's block. */
export type Repayment = Omit<Return, "type" | "paymentId" | "assetId" | "original"> &
  ({ originalId: string } | { original: Original; assetId: number });

export interface HoldState {
  hold: Hold;
  /** "expired" means that the block time has exceeded the deadline. */
  status: HoldStatus;
  /** False while the amount is held, which it can be for a moment after the hold has expired. */
  isReleased: boolean;
  settledAmount: bigint;
  returnedAmount: bigint;
  reason?: string;
  /** The block after which the hold had this state. */
  height: bigint;
}

/** receipt is that of this call's transaction. It is absent if nodes refused that because the hold had ended. */
export type HoldResult = HoldState & { receipt?: Receipt };

/** The hold has ended in another way than the call needs. */
export class HoldEndedError extends Error {
  override name = "HoldEndedError";
  constructor(readonly state: HoldResult) {
    const amount = state.status === "settled" ? ` with ${state.settledAmount} units` : "";
    super(`the hold has ended: it is ${state.status}${amount}`);
  }
}

/** A transaction is committed and has changed nothing, for example with the code "insufficient_funds". */
export class TransactionFailedError extends Error {
  override name = "TransactionFailedError";
  constructor(readonly receipt: Receipt) {
    super(`transaction failed: ${receipt.code}`);
  }
}

const REQUESTED_STATUSES = {
  reserve: "reserved",
  settle: "settled",
  reject: "rejected",
  expire: "expired",
} as const;

const MAX_ESTIMATE_LAG_MS = 15_000n;

/** The estimate of the block time is early by the age of the latest block, so a slightly later local time is better. */
export function selectStartMs(estimateMs: bigint): bigint {
  const lagMs = BigInt(Date.now()) - estimateMs;
  return lagMs > 0n && lagMs < MAX_ESTIMATE_LAG_MS ? estimateMs + lagMs : estimateMs;
}

export class Holds {
  constructor(
    private readonly context: PaymentContext,
    private readonly payments: RecordedPayments,
  ) {}

  async getHold(payer: string, paymentId: string): Promise<HoldState | undefined> {
    payer = formatAddress(parseAddress(payer));
    const { header, values } = await readCurrentState(this.context.pool, {
      keys: [computeRecordKey(payer, deriveKeyOfId(validatePaymentId(paymentId)))],
      fetchProofs: async (node, minHeight) => {
        const request = { payer, payment_id: paymentId, min_height: `${minHeight}` };
        const { certified_header, proof } = await node.callMethod("GetHold", request);
        return { certifiedHeader: certified_header, proofs: [proof] };
      },
    });
    const record = decodeRecord(values[0]);
    if (!record?.hold) return undefined;
    const { settledAmount = 0n, returnedAmount = 0n, reason } = record;
    return {
      hold: { payer, ...record.hold },
      status: findHoldStatus(record, header.timeMs)!,
      isReleased: record.status !== "reserved",
      settledAmount,
      returnedAmount,
      ...(reason && { reason }),
      height: header.height,
    };
  }

  async reserve(operation: Reserve, signers: readonly Signer[]): Promise<HoldResult> {
    const payer = selectAccount(operation.account, signers);
    const receipt = await this.payments.submitAfterMigration(operation, [payer], signers);
    return this.#resolveReceipt(operation, findHold(operation, payer)!, receipt);
  }

  async endHold(operation: HoldEnding, signers: readonly Signer[], isRetry = false): Promise<HoldResult> {
    const { hold } = operation;
    try {
      return await this.#resolveReceipt(
        operation,
        hold,
        await this.context.signAndSubmit(operation, signers),
      );
    } catch (error) {
      const code =
        error instanceof RefusalError
          ? error.code
          : error instanceof InconclusiveRefusalError && error.refusalCode;
      // Nodes refuse it for a hold that has ended, so the state may be the answer.
      const state =
        code === "unknown_sender" && (await this.getHold(hold.payer, hold.paymentId).catch(throwLookupError));
      if (!state || !equalBytes(encodeHold(state.hold), encodeHold(hold))) throw error;
      if (state.status !== "reserved") return requireOutcome(operation, state);
      if (isRetry) throw error;
      // The node may have lagged. Only one that has the block of that proof can refuse again.
      return this.endHold(operation, signers, true);
    }
  }

  async #resolveReceipt(operation: Reserve | HoldEnding, hold: Hold, receipt: Receipt): Promise<HoldResult> {
    if (receipt.code === "succeeded")
      return {
        hold,
        status: REQUESTED_STATUSES[operation.type],
        isReleased: operation.type !== "reserve",
        settledAmount: operation.type === "settle" ? operation.amount : 0n,
        returnedAmount: 0n,
        ...(operation.type === "reject" && operation.reason && { reason: operation.reason }),
        height: receipt.height,
        receipt,
      };
    if (!Object.values(REQUESTED_STATUSES).some((status) => receipt.code === `hold_${status}`))
      throw new TransactionFailedError(receipt);
    const state = await this.getHold(hold.payer, hold.paymentId).catch(throwLookupError);
    return requireOutcome(operation, {
      ...(state ?? throwLookupError("the record has been pruned")),
      receipt,
    });
  }

  async returnPayment(
    paymentId: string,
    repayment: Repayment,
    signers: readonly Signer[],
  ): Promise<PaymentResult> {
    const identified = identifyPayment(
      paymentId,
      { account: repayment.account, createdMs: repayment.createdMs },
      signers,
    );
    const found =
      "original" in repayment
        ? repayment
        : await this.#findOriginal(repayment.to, repayment.originalId, identified);
    const operation = {
      ...repayment,
      type: "return",
      paymentId,
      original: found.original,
      assetId: found.assetId,
    } as const;
    return this.payments.submitReturn(identified, operation, signers);
  }

  async #findOriginal(
    payer: string,
    id: string,
    repayment: IdentifiedPayment,
  ): Promise<{ original: Original; assetId: number }> {
    const payee = repayment.owner;
    const state = await this.getHold(payer, id).catch(throwLookupError);
    const consumer = state
      ? undefined
      : await this.payments.findPayment(identifyPayment(id, { account: payer }, [])).catch(throwLookupError);
    const paid =
      state?.status === "settled"
        ? { ...state.hold, amount: state.settledAmount }
        : consumer?.payment.type === "transfer" && consumer.payment;
    if (paid && paid.paymentId && isSameAddress(paid.to, payee)) {
      const { amount, paymentId, reference, messageDigest, assetId } = paid;
      return { original: { amount, paymentId, reference, messageDigest }, assetId };
    }
    // The original's record may have been pruned since this return succeeded, and a repetition must still learn that it is paid.
    const earlier = await this.#findOwnOperation(repayment).catch(throwLookupError);
    if (
      earlier?.type === "return" &&
      isSameAddress(earlier.to, payer) &&
      deriveKeyOfId(earlier.original.paymentId) === deriveKeyOfId(id)
    )
      return earlier;
    throw new RangeError(
      `${payer} has no record of a transfer or a settled hold to ${payee} with the ID ${JSON.stringify(id)}`,
    );
  }

  /** Returns the operation that has consumed the ID of repayment, if any has. */
  async #findOwnOperation({
    owner,
    paymentId,
    idempotencyKey,
  }: IdentifiedPayment): Promise<Operation | undefined> {
    const { pool } = this.context;
    const { status, lastWriteHeight: height } = await this.context.getKeyStatus(owner, idempotencyKey);
    if (status !== "consumed") return undefined;
    const entries = await fetchStatementRange(owner, height, height, (query) =>
      pool.runWithFailover((node) => fetchStatement(pool, node, { ...query, paymentId })),
    );
    return entries.find(({ movedLegs }) => movedLegs[0]?.from === owner)?.operation;
  }
}

/** A repeated reservation also accepts the settlement that has followed it. */
function requireOutcome(operation: Reserve | HoldEnding, result: HoldResult): HoldResult {
  const isRequested =
    result.status === "settled"
      ? operation.type === "reserve" ||
        (operation.type === "settle" && operation.amount === result.settledAmount)
      : result.status === REQUESTED_STATUSES[operation.type];
  if (!isRequested) throw new HoldEndedError(result);
  return result;
}
