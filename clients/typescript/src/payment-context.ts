// What the payment modules need from a client, and the errors of their reads.
import type { StateReader } from "./cancels.js";
import { ApiError, InconclusiveRefusalError, OutcomeUnknownError, RefusalError } from "./errors.js";
import type { KeyStatus } from "./idempotency.js";
import type { Signer } from "./keys.js";
import type { NodePool } from "./nodes.js";
import type { Cancel, Operation } from "./operations.js";
import type { Receipt } from "./receipt.js";

export interface PaymentContext {
  pool: NodePool;
  /** Throws the errors of throwLookupError. */
  readState: StateReader;
  getKeyStatus(account: string, key: string): Promise<KeyStatus>;
  cancelKey(cancel: Cancel, signers: readonly Signer[]): Promise<"canceled" | "consumed">;
  /** Requires that operation is safe to repeat. An expiry of its transaction is an unknown outcome. */
  signAndSubmit(operation: Operation, signers: readonly Signer[]): Promise<Receipt>;
}

/** Reports whether the nodes have pruned a block, or deny it to the token. */
export function isHistoryMissing(error: unknown): boolean {
  if (error instanceof RefusalError) return error.code === "pruned" || error.code === "not_indexed";
  return error instanceof ApiError && (error.status === "not_found" || error.status === "permission_denied");
}

/** Gives the error of a read the meaning of those of Client.submitTransaction. */
export function throwLookupError(cause: unknown): never {
  // A proxy's HTTP 404 and a node that has missed the upgrade give this error too.
  if (cause instanceof ApiError && cause.status === "unimplemented")
    throw new InconclusiveRefusalError(
      new RefusalError("feature_not_active", `a payment ID needs protocol version 4: ${cause.message}`),
    );
  throw new OutcomeUnknownError(`look up earlier payments: ${cause}`, { cause });
}
