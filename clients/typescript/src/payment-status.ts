// The status of a payment ID, from one proven state and, for the earlier formats, from history.
import { readCurrentState, type StateQuery } from "./current-state.js";
import { bytesToHex } from "./encoding.js";
import { requireValid } from "./errors.js";
import { computeRangeKey, decodeKeyStatus, deriveKeyOfId, validatePaymentId } from "./idempotency.js";
import { selectAccount, type Signer } from "./keys.js";
import type { NodePool } from "./nodes.js";
import { encodePayload, type Delegation, type Payment } from "./operations.js";
import { isHistoryMissing } from "./payment-context.js";
import { deriveRelease4Key, encodeRelease4Contents } from "./payment-id.js";
import { fetchConsumer, hasSameContents, type Consumer } from "./payments.js";
import { encodeRecordDetails, type Identification } from "./record-details.js";
import {
  computeRecordKey,
  decodePolicy,
  decodeRecord,
  findHoldStatus,
  findOwner,
  hasContents,
  listAccounts,
  POLICY_KEY,
  type HoldStatus,
} from "./records.js";
import { listLegs } from "./statement.js";

/** Stands for a payment whose contents the caller does not state. */
export interface UnspecifiedPayment extends Delegation, Pick<Identification, "createdMs"> {
  type?: undefined;
}

export interface PaymentStatus {
  /**
   * "conflict": a payment with other contents has used the ID. "consumed": a payment without a record has,
   * and no endpoint shows its contents. "unknown": createdMs is older than the records, or the token may
   * learn only "paid". Only "canceled" and "conflict" prove that the payment is not paid.
   * The ID of a hold has the status of that hold, or with contents "conflict".
   */
  status: "paid" | "conflict" | "consumed" | "canceled" | "open" | "unknown" | HoldStatus;
  /** That of the payment or the cancel that wrote the record of the ID. */
  recordHeight?: bigint;
  /** The block after which the status held. */
  height: bigint;
  timeMs: bigint;
}

/** A validated payment ID with its accounts and contents. */
export interface IdentifiedPayment {
  paymentId: string;
  idempotencyKey: string;
  /** In the order of the legs. */
  accounts: string[];
  owner: string;
  createdMs?: bigint;
  payment?: Payment;
}

interface AccountKey {
  account: string;
  key: string;
}

/** Without `account`, the paying account is that of the first signer. */
export function identifyPayment(
  paymentId: string,
  contents: Payment | UnspecifiedPayment,
  signers: readonly Signer[],
): IdentifiedPayment {
  validatePaymentId(paymentId);
  const payment = contents.type === undefined ? undefined : contents;
  if (payment?.idempotencyKey !== undefined)
    throw new RangeError("a payment with a paymentId cannot have an idempotencyKey");
  if (payment?.paymentId !== undefined && payment.paymentId !== paymentId)
    throw new RangeError(
      `the payment has the paymentId ${JSON.stringify(payment.paymentId)}, expected ${JSON.stringify(paymentId)}`,
    );
  // The encoders reject invalid fields.
  if (payment) encodePayload({ ...payment, paymentId });
  else encodeRecordDetails({ paymentId, createdMs: contents.createdMs });
  const accounts = listAccounts(
    payment,
    selectAccount(payment?.type === "settlement" ? payment.legs[0]!.from : contents.account, signers),
  );
  const { createdMs } = contents;
  return {
    paymentId,
    idempotencyKey: deriveKeyOfId(paymentId),
    accounts,
    owner: findOwner(accounts),
    createdMs,
    payment,
  };
}

/** Returns the keys with which a payment without a record may have closed the ID, in the order of the API's proofs. */
function listClosingKeys({
  paymentId,
  idempotencyKey,
  accounts,
  owner,
  payment,
}: IdentifiedPayment): AccountKey[] {
  const release4Keys = payment
    ? [{ account: accounts[0]!, key: deriveRelease4Key(paymentId, encodeRelease4Contents(payment)) }]
    : [];
  const otherKeys = accounts
    .filter((account) => account !== owner)
    .map((account) => ({ account, key: idempotencyKey }));
  return [{ account: owner, key: idempotencyKey }, ...release4Keys, ...otherKeys];
}

/** The keys of the query are the record, the ranges of closingKeys and the policy. */
function createStatusQuery(identified: IdentifiedPayment, closingKeys: AccountKey[]): StateQuery {
  const { paymentId, idempotencyKey, owner, payment, createdMs } = identified;
  const request = {
    payer: owner,
    payment_id: paymentId,
    legs: listLegs({ account: owner, operation: payment }).map(({ from, to, assetId, amount }) => ({
      from,
      to,
      asset_id: assetId,
      amount: `${amount}`,
    })),
    reference: payment?.reference,
    message_digest: payment?.messageDigest && bytesToHex(payment.messageDigest),
    created_ms: createdMs?.toString(),
  };
  return {
    keys: [
      computeRecordKey(owner, idempotencyKey),
      ...closingKeys.map(({ account, key }) => computeRangeKey(account, key)),
      POLICY_KEY,
    ],
    fetchProofs: async (node, minHeight) => {
      const { certified_header, proofs = [] } = await node.callMethod("GetPaymentStatus", {
        ...request,
        min_height: `${minHeight}`,
      });
      requireValid(
        proofs.length === closingKeys.length + 1 || (proofs.length === 1 && isBareProof(proofs[0]!)),
        `response has ${proofs.length} proofs, expected ${closingKeys.length + 1}`,
      );
      return { certifiedHeader: certified_header, proofs: [proofs[0], ...proofs] };
    },
  };
}

/** Reports whether a proof in base64 has no siblings, as those for a limited token. */
function isBareProof(proof: string): boolean {
  return Buffer.from(proof, "base64")
    .subarray(0, 4)
    .every((byte) => byte === 0);
}

/** Also returns the payment without a record that has used the ID, if it had to be compared. */
export async function resolveStatus(
  pool: NodePool,
  identified: IdentifiedPayment,
): Promise<PaymentStatus & { consumer?: Consumer }> {
  const { paymentId, idempotencyKey, owner, payment, createdMs } = identified;
  const closingKeys = listClosingKeys(identified);
  const query = createStatusQuery(identified, closingKeys);
  const { header, values } = await readCurrentState(pool, query);
  const block = { height: header.height, timeMs: header.timeMs };
  const record = decodeRecord(values[0]);
  const recorded = record ? { ...block, recordHeight: record.height } : block;
  if (record?.status === "paid" && (!payment || hasContents(record, owner, paymentId, payment)))
    return { ...recorded, status: "paid" };
  // A token that excludes a payer gets only the record of a payment with these contents.
  if (values.length < query.keys.length) return { ...block, status: "unknown" };
  const { watermarkMs, hasOnlyRecords } = decodePolicy(values.at(-1), header.timeMs);
  // The record of such a payment may have been pruned, and the ID then reused or canceled.
  const isTooOld = createdMs !== undefined && createdMs < watermarkMs;
  if (record && record.status !== "canceled")
    return isTooOld && record.createdMs !== createdMs
      ? { ...block, status: "unknown" }
      : { ...recorded, status: (!payment && findHoldStatus(record, header.timeMs)) || "conflict" };

  const statuses = closingKeys
    .map((key, index) => ({ ...key, ...decodeKeyStatus(values[index + 1], key.key) }))
    .filter(({ key }) => !hasOnlyRecords || key === idempotencyKey);
  // A migration consumes the owner's key without a payment, so that key is the last choice.
  const consumed = [...statuses.slice(1), statuses[0]!].find(({ status }) => status === "consumed");
  if (consumed && !payment) return { ...block, status: "paid" };
  if (consumed && payment) {
    const expected = { account: consumed.account, payment: { ...payment, idempotencyKey: consumed.key } };
    const consumer = await fetchConsumer(pool, expected, consumed.lastWriteHeight).catch((error: unknown) => {
      // Any other failure may hide a conflict that a repetition would show.
      if (!isHistoryMissing(error)) throw error;
    });
    if (!consumer) return { ...block, status: "consumed" };
    return { ...block, consumer, status: hasSameContents(consumer.payment, payment) ? "paid" : "conflict" };
  }
  if (isTooOld) return { ...block, status: "unknown" };
  // Another payer's canceled ID is that payer's own.
  const isCanceled = statuses.some(
    ({ account, key, status }) => status === "canceled" && (account === owner || key !== idempotencyKey),
  );
  return { ...recorded, status: record || isCanceled ? "canceled" : "open" };
}
