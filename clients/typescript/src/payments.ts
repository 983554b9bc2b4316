// The results of payments with an ID, and the lookup of the payment that has closed an ID or a key.
import { decodeBase64, type NodeConnection } from "./api.js";
import { decodeTransaction, type DecodedTransaction } from "./decoding.js";
import { bytesToHex, decodeExactly, equalBytes, Reader } from "./encoding.js";
import { ApiError, requireValid, VerificationError } from "./errors.js";
import { findHold } from "./hold-formats.js";
import { deriveKeyOfId } from "./idempotency.js";
import { computeHash, formatAddress, parseAddress } from "./keys.js";
import type { NodePool } from "./nodes.js";
import { isPayment, type Payment, type SettlementLeg } from "./operations.js";
import { encodeReceipt, RESULT_BYTES, verifyReceipt, type Receipt } from "./receipt.js";
import { findOwner, listAccounts } from "./records.js";
import { fetchStatement, fetchStatementRange } from "./statement.js";

const KEYED_FORMAT_VERSION = 4;
const MAX_BLOCK_TRANSACTIONS = 1 << 17;
export const RESULT_CODE_OFFSET = 40;

export interface PaymentResult {
  /** If it is "open", receipt has the reason, and another call can still pay. */
  status: "paid" | "canceled" | "open";
  /** This call or an earlier one paid exactly these contents. */
  isPaid: boolean;
  /** The account to which idempotencyKey belongs. */
  account: string;
  idempotencyKey: string;
  /** That of this call's transaction. */
  receipt: Receipt;
  /** That of the transaction that paid. If a record shows an earlier payment, only Client.findPayment fetches it. */
  paidReceipt?: Receipt;
}

/** receipt is absent if nodes refused the cancel of a key that a payment has consumed. */
export type CancelResult = Omit<PaymentResult, "receipt"> & { receipt?: Receipt };

/**
 * The payment is not paid, because one with other contents has used its ID. From protocol version 6,
 * the spelling of the ID is part of the contents, and the earlier payment is absent if no endpoint supplies it.
 */
export class PaymentConflictError extends Error {
  override name = "PaymentConflictError";
  constructor(
    readonly earlierPayment?: Payment,
    readonly earlierReceipt?: Receipt,
  ) {
    const spelling = earlierPayment?.paymentId ? ` as ${JSON.stringify(earlierPayment.paymentId)}` : "";
    const source = earlierReceipt
      ? `by transaction ${earlierReceipt.transactionId}${spelling}`
      : "or in another letter case, or belongs to a hold";
    super(`the payment ID was paid with other contents, ${source}`);
  }
}

/** The payment is either paid or in conflict. An archive node can resolve it, unless a migration listed the ID. */
export class PaymentConsumedError extends Error {
  override name = "PaymentConsumedError";
  constructor(cause: unknown) {
    super(`the payment ID was paid, but no endpoint shows with which contents: ${cause}`, { cause });
  }
}

/** The ID may have been paid, and its record pruned. Only the account's statement can show that. */
export class PaymentTooOldError extends Error {
  override name = "PaymentTooOldError";
  constructor(readonly receipt: Receipt) {
    super("createdMs is older than the ledger's payment records, so the ID may have been paid");
  }
}

/** This call has moved nothing. Repeat it after the migration. */
export class NotMigratedError extends Error {
  override name = "NotMigratedError";
  constructor(
    accounts: readonly string[],
    readonly receipt: Receipt,
  ) {
    super(
      `payment IDs need the migration of each paying account (${accounts.join(", ")}): ` +
        "run `nerova account migrate`, or set the option planMigration",
    );
  }
}

/** This call has moved nothing. Repeat it with the payment's `account`. */
export class AccountRequiredError extends Error {
  override name = "AccountRequiredError";
  constructor(readonly receipt: Receipt) {
    super("the key has signed for another account, so the payment must name its account");
  }
}

/** Payments succeeded under both the key of an ID and its key of release 4. */
export class PaidByRelease4TooError extends Error {
  override name = "PaidByRelease4TooError";
  constructor() {
    super("a client of release 4 has paid this payment ID too");
  }
}

/** Compares the type, the reference, the message digest and, in any order, the legs. */
export function hasSameContents(a: Payment, b: Payment): boolean {
  const normalizeAddress = (address?: string) => address && formatAddress(parseAddress(address));
  const describeLegs = (payment: Payment) =>
    (payment.type === "settlement" ? payment.legs : [payment])
      .map((leg: Partial<SettlementLeg>) =>
        [
          payment.type === "settlement" && normalizeAddress(leg.from),
          payment.type !== "burn" && normalizeAddress(leg.to),
          leg.assetId,
          leg.amount,
        ].join(),
      )
      .sort()
      .join(";");
  const describeDigest = ({ messageDigest }: Payment) => messageDigest && bytesToHex(messageDigest);
  return (
    a.type === b.type &&
    a.reference === b.reference &&
    describeDigest(a) === describeDigest(b) &&
    describeLegs(a) === describeLegs(b)
  );
}

/** A consumed key. The contents of the payment are optional, and only help to find a mint. */
interface ConsumedKey {
  account: string;
  payment: (Payment | { type?: undefined }) & { idempotencyKey: string };
}

export interface Consumer {
  payment: Payment;
  receipt: Receipt;
}

/**
 * Returns the successful payment with the account and the key of expected in the block at height,
 * or undefined if a migration, a hold or a return has consumed that key.
 */
export async function fetchConsumer(
  pool: NodePool,
  expected: ConsumedKey,
  height: bigint,
): Promise<Consumer | undefined> {
  // Each node gets both requests, so that a silent one does not hide that the others deny blocks.
  return pool.runWithFailover((node) =>
    fetchConsumerFromBlock(pool, node, expected, height).catch((error: unknown) => {
      if (!(error instanceof ApiError && error.status === "permission_denied")) throw error;
      return fetchConsumerFromStatement(pool, node, expected, height);
    }),
  );
}

/** Returns the operation if it is a payment with the account and the key of expected. */
function matchPayment(
  { account, operation }: DecodedTransaction,
  expected: ConsumedKey,
): Payment | undefined {
  if (!operation || !isPayment(operation)) return undefined;
  const { paymentId, idempotencyKey, hasRecordFormat } = operation;
  if ((paymentId ? deriveKeyOfId(paymentId) : idempotencyKey) !== expected.payment.idempotencyKey)
    return undefined;
  const accounts = listAccounts(operation, account);
  const keyAccounts = paymentId ? [findOwner(accounts)] : hasRecordFormat ? accounts : [account];
  return keyAccounts.includes(expected.account) ? operation : undefined;
}

/** Reports whether a migration, an operation on a hold or a return has written the key of expected. */
function closesKey({ account, operation }: DecodedTransaction, expected: ConsumedKey): boolean {
  const named =
    operation?.type === "return"
      ? { payer: account, paymentId: operation.paymentId }
      : findHold(operation, account);
  if (named)
    return (
      named.payer === expected.account && deriveKeyOfId(named.paymentId) === expected.payment.idempotencyKey
    );
  return (
    operation?.type === "migrate" &&
    account === expected.account &&
    operation.paidSeries.some((series) => `${series}:0` === expected.payment.idempotencyKey)
  );
}

/**
 * Serves a token that may read only its accounts. It reads the account's statement, its mints, and the
 * statement of a mint's recipient, which is the only source of that mint at an earlier build.
 */
async function fetchConsumerFromStatement(
  pool: NodePool,
  node: NodeConnection,
  expected: ConsumedKey,
  height: bigint,
): Promise<Consumer | undefined> {
  const sources: [address: string, selectsMints?: true][] = [[expected.account], [expected.account, true]];
  if (expected.payment.type === "mint") sources.push([formatAddress(parseAddress(expected.payment.to))]);
  for (const [address, selectsMints] of sources) {
    const entries = await fetchStatementRange(address, height, height, (page) =>
      fetchStatement(pool, node, page, selectsMints),
    ).catch((error: unknown) => {
      // Earlier builds reject the field selects_mints.
      if (selectsMints && error instanceof ApiError && error.status === "invalid_argument") return [];
      throw error;
    });
    for (const { transaction, receipt } of entries) {
      const payment = receipt.code === "succeeded" && matchPayment(decodeTransaction(transaction), expected);
      if (payment) return { payment, receipt };
    }
  }
  // No statement has the migrations of an account.
  if (pool.hasPaymentRecords) return undefined;
  throw new VerificationError(
    `the statement of height ${height} has no payment with key ${expected.payment.idempotencyKey}`,
  );
}

async function fetchConsumerFromBlock(
  pool: NodePool,
  node: NodeConnection,
  expected: ConsumedKey,
  height: bigint,
): Promise<Consumer | undefined> {
  const [block] = await node.fetchBlocks(height, height);
  const certifiedHeader = decodeBase64(block?.certified_header);
  const payload = decodeBase64(block?.transactions);
  const { payloadHash } = await pool.verifyHeader(node, certifiedHeader);
  requireValid(
    equalBytes(computeHash("payload", payload), payloadHash),
    `transactions of height ${height} do not match the header`,
  );
  const transactions = decodeExactly(payload, (reader) =>
    reader.readList(MAX_BLOCK_TRANSACTIONS, () => reader.readBytes()),
  );
  const results = decodeExactly(decodeBase64(block?.results), (reader) =>
    reader.readList(MAX_BLOCK_TRANSACTIONS, () => reader.readFixed(RESULT_BYTES)),
  );
  for (const [index, transaction] of transactions.entries()) {
    if (results[index]?.[RESULT_CODE_OFFSET] !== 0) continue;
    if (new Reader(transaction).readNumber(16) < KEYED_FORMAT_VERSION) continue;
    const decoded = decodeTransaction(transaction);
    const payment = matchPayment(decoded, expected);
    if (!payment && !closesKey(decoded, expected)) continue;
    const encoded = encodeReceipt(results, index, certifiedHeader);
    const receipt = verifyReceipt(encoded, decoded.transactionId, await pool.getChain(node));
    return payment && { payment, receipt };
  }
  requireValid(
    false,
    `height ${height} has no successful payment with key ${expected.payment.idempotencyKey}`,
  );
}
