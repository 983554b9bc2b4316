// Finding the payment that consumed an idempotency key.
import { decodeBase64, type NodeConnection } from "./api.js";
import { decodeTransaction, type DecodedTransaction } from "./decoding.js";
import { decodeExactly, equalBytes, Reader } from "./encoding.js";
import { ApiError, requireValid, VerificationError } from "./errors.js";
import { computeHash, formatAddress, parseAddress } from "./keys.js";
import type { NodePool } from "./nodes.js";
import type { Payment, SettlementLeg } from "./operations.js";
import type { KeyedPayment } from "./payment-id.js";
import { encodeReceipt, RESULT_BYTES, verifyReceipt, type Receipt } from "./receipt.js";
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
  /** That of the transaction that paid. */
  paidReceipt?: Receipt;
}

/** receipt is absent if nodes refused the cancel of a key that a payment has consumed. */
export type CancelResult = Omit<PaymentResult, "receipt"> & { receipt?: Receipt };

/** The payment is not paid, because one with other contents has used its ID. */
export class PaymentConflictError extends Error {
  override name = "PaymentConflictError";
  constructor(
    readonly earlierPayment: Payment,
    readonly earlierReceipt: Receipt,
  ) {
    super(`the payment ID was paid with other contents, by transaction ${earlierReceipt.transactionId}`);
  }
}

/** The payment is either paid or in conflict. An archive node can resolve it. */
export class PaymentConsumedError extends Error {
  override name = "PaymentConsumedError";
  constructor(cause: unknown) {
    super(`the payment ID was paid, but no endpoint shows with which contents: ${cause}`, { cause });
  }
}

/** Payments succeeded under both the key of an ID and its key of release 4. */
export class PaidByRelease4TooError extends Error {
  override name = "PaidByRelease4TooError";
  constructor() {
    super("a client of release 4 has paid this payment ID too");
  }
}

/** Compares the type, the reference and, in any order, the legs. */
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
  return a.type === b.type && a.reference === b.reference && describeLegs(a) === describeLegs(b);
}

interface Consumer {
  payment: Payment;
  receipt: Receipt;
}

/** Returns the successful payment with the account and the key of expected in the block at height. */
export async function fetchConsumer(
  pool: NodePool,
  expected: KeyedPayment,
  height: bigint,
): Promise<Consumer> {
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
  expected: KeyedPayment,
): Payment | undefined {
  if (account !== expected.account || !operation || operation.type === "cancel") return undefined;
  return "idempotencyKey" in operation && operation.idempotencyKey === expected.payment.idempotencyKey
    ? operation
    : undefined;
}

/**
 * Serves a token that may read only its accounts. It reads the account's statement, its mints, and the
 * statement of a mint's recipient, which is the only source of that mint at an earlier build.
 */
async function fetchConsumerFromStatement(
  pool: NodePool,
  node: NodeConnection,
  expected: KeyedPayment,
  height: bigint,
): Promise<Consumer> {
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
  throw new VerificationError(
    `the statement of height ${height} has no payment with key ${expected.payment.idempotencyKey}`,
  );
}

async function fetchConsumerFromBlock(
  pool: NodePool,
  node: NodeConnection,
  expected: KeyedPayment,
  height: bigint,
): Promise<Consumer> {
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
    if (new Reader(transaction).readNumber(16) !== KEYED_FORMAT_VERSION) continue;
    const decoded = decodeTransaction(transaction);
    const payment = matchPayment(decoded, expected);
    if (!payment) continue;
    const encoded = encodeReceipt(results, index, certifiedHeader);
    return {
      payment,
      receipt: verifyReceipt(encoded, decoded.transactionId, await pool.getChain(node)),
    };
  }
  requireValid(
    false,
    `height ${height} has no successful payment with key ${expected.payment.idempotencyKey}`,
  );
}
