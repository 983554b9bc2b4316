export type { TrustedBlock } from "./ancestry.js";
export { Client, type Balance, type ClientOptions } from "./client.js";
export { decodeTransaction, type DecodedTransaction } from "./decoding.js";
export {
  ApiError,
  InconclusiveRefusalError,
  OutcomeUnknownError,
  RefusalError,
  VerificationError,
} from "./errors.js";
export { findHold, type Hold, type HoldOperation, type Original } from "./hold-formats.js";
export {
  HoldEndedError,
  TransactionFailedError,
  type HoldResult,
  type HoldState,
  type Repayment,
  type Reservation,
} from "./holds.js";
export type { HoldBatch, HoldQuery } from "./hold-stream.js";
export { generateSeries, type KeyStatus } from "./idempotency.js";
export {
  createSigner,
  deriveAddress,
  formatPublicKey,
  parseAddress,
  parseKeyFile,
  parsePublicKey,
  type Signer,
} from "./keys.js";
export type { AccountMigration, MigrationPlanner } from "./migration.js";
export {
  type Action,
  type Cancel,
  type Migration,
  type Operation,
  type Payment,
  type PaymentIdCancel,
  type SettlementLeg,
  type SignerChange,
} from "./operations.js";
export { deriveIdempotencyKey } from "./payment-id.js";
export type { PaymentStatus, UnspecifiedPayment } from "./payment-status.js";
export {
  AccountRequiredError,
  NotMigratedError,
  PaidByRelease4TooError,
  PaymentConflictError,
  PaymentConsumedError,
  PaymentTooOldError,
  type CancelResult,
  type PaymentResult,
} from "./payments.js";
export { encodeReceiptFile, type CommittedTransaction } from "./receipt-file.js";
export { verifyReceipt, type Receipt } from "./receipt.js";
export type { Reconciliation, ReconciliationQuery } from "./reconciliation.js";
export type { Leg, Position, StatementEntry, StatementPage, StatementQuery } from "./statement.js";
export type { Outcome, SubmitOptions } from "./submission.js";
export {
  computeProposalId,
  computeTransactionId,
  signTransaction,
  type SigningOptions,
} from "./transaction.js";
export { TrustChain } from "./trust.js";
