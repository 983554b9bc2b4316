/** Bytes are malformed, or do not prove what they claim. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** A transaction was refused, with proof that its bytes never execute. docs/api.md lists the codes. */
export class RefusalError extends Error {
  override name = "RefusalError";
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(`${code}: ${message}`);
  }
}

/** A transaction may have executed or may still execute. Without an idempotency key, signing again could pay twice. */
export class OutcomeUnknownError extends Error {
  override name = "OutcomeUnknownError";
}

/** A node refused a transaction without proof that it never executes, so the outcome is still unknown. */
export class InconclusiveRefusalError extends OutcomeUnknownError {
  override name = "InconclusiveRefusalError";
  readonly refusalCode: string;
  constructor(refusal: RefusalError) {
    super(`${refusal.message}; the refusal is not proven final and the outcome is unknown`);
    this.refusalCode = refusal.code;
  }
}

/** A call ended with a Connect status other than OK, such as "unauthenticated". */
export class ApiError extends Error {
  override name = "ApiError";
  constructor(
    readonly status: string,
    message: string,
  ) {
    super(`${status}: ${message}`);
  }
}

export function requireValid(condition: unknown, message: string): asserts condition {
  if (!condition) throw new VerificationError(message);
}

export function requireInRange(
  name: string,
  value: number | bigint,
  minimum: number | bigint,
  maximum: number | bigint,
): void {
  if (!(value >= minimum && value <= maximum)) {
    throw new RangeError(`${name} is ${value}, expected ${minimum} to ${maximum}`);
  }
}
