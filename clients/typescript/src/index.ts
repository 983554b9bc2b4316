export type { TrustedBlock } from "./ancestry.js";
export { Client, type Balance, type ClientOptions, type PaymentResult } from "./client.js";
export {
  ApiError,
  InconclusiveRefusalError,
  OutcomeUnknownError,
  RefusalError,
  VerificationError,
} from "./errors.js";
export { generateSeries, type KeyStatus } from "./idempotency.js";
export { createSigner, deriveAddress, parseAddress, parseKeyFile, type Signer } from "./keys.js";
export {
  deriveIdempotencyKey,
  type Action,
  type Cancel,
  type Operation,
  type Payment,
  type SettlementLeg,
  type SignerChange,
} from "./operations.js";
export { verifyReceipt, type Receipt } from "./receipt.js";
export type { Outcome, SubmitOptions } from "./submission.js";
export {
  computeProposalId,
  computeTransactionId,
  signTransaction,
  type SigningOptions,
} from "./transaction.js";
export { TrustChain } from "./trust.js";
