// The idempotency keys with which releases 4 and 5 paid an ID: docs/payment-ids-before-version-6.md.
import { concatBytes, encodeBytes, encodeText, equalBytes } from "./encoding.js";
import { deriveKeyOfId, hashToKey, validatePaymentId } from "./idempotency.js";
import { parseAddress, selectAccount, type Signer } from "./keys.js";
import { encodeMovement, OPERATION_KINDS, type Payment } from "./operations.js";

const RELEASE_4_ID_DOMAIN = "nerova-payment-id-1";

// The parts of a value that spreadsheets convert.
const DAY = String.raw`\d\d?`;
const YEAR = String.raw`(19\d\d|[2-9]\d{3})`;
const FIELD = `(${DAY}|${YEAR})`;
const MONTH =
  "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)";
const TIME = String.raw`\d+:\d\d?(:\d\d?(\.\d+)?)?( ?[ap]m|z)?`;
const DATE = [
  `${FIELD}[-/.]${DAY}([-/.]${FIELD})?`,
  `${DAY}[-/.]${YEAR}`,
  `(${FIELD}[-/. ]*)?${MONTH}[-/. ]*${FIELD}([-/., ]+${FIELD})?`,
  `${FIELD}[-/. ]*${MONTH}`,
].join("|");
const DATE_SYNTAX = new RegExp(`^((${DATE})([ t]${TIME})?|${TIME})$`, "i");
const NUMBER_SYNTAX = /^\d[\d.,]*(e[+-]?\d{1,3})?%?$/i;
const INTEGER_SYNTAX = /^(0|[1-9]\d{0,14})$/;

/** A payment with the account to which its idempotency key belongs. */
export interface KeyedPayment {
  account: string;
  payment: Payment & { idempotencyKey: string };
}

/** Describes why the ID has a second spelling, which would be paid again. */
function findIdError(paymentId: string): string | undefined {
  const advice =
    'which a spreadsheet would respell: unless release 4 has paid it, add a prefix such as "inv-"';
  if (DATE_SYNTAX.test(paymentId)) return `reads as a date or a time, ${advice}`;
  if (NUMBER_SYNTAX.test(paymentId) && !INTEGER_SYNTAX.test(paymentId))
    return `is a number with leading zeros, a separator, an exponent or over 15 digits, ${advice}`;
  return undefined;
}

/** Returns the key of paymentId, in any letter case. The Go SDK and the command line derive the same one. */
export function deriveIdempotencyKey(paymentId: string): string {
  const error = findIdError(validatePaymentId(paymentId));
  if (error) throw new RangeError(`paymentId ${JSON.stringify(paymentId)} ${error}`);
  return deriveKeyOfId(paymentId);
}

export function encodeRelease4Contents(payment: Payment): Uint8Array {
  return concatBytes(
    Uint8Array.of(OPERATION_KINDS[payment.type]),
    encodeBytes(encodeMovement(payment)),
    encodeBytes(encodeText("reference", payment.reference ?? "")),
  );
}

export function deriveRelease4Key(paymentId: string, encodedContents: Uint8Array): string {
  return hashToKey(RELEASE_4_ID_DOMAIN, encodeBytes(encodeText("paymentId", paymentId)), encodedContents);
}

/** Returns payment with the idempotency key of earlier. Throws unless its account is owner or a payer of payment. */
export function adoptKey(payment: Payment, owner: string, earlier: KeyedPayment): KeyedPayment {
  const { account } = earlier;
  const payers = payment.type === "settlement" ? payment.legs.map(({ from }) => from) : [owner];
  if (!payers.some((payer) => equalBytes(parseAddress(payer), parseAddress(account))))
    throw new Error(
      "nothing was submitted, because release 4 has paid this ID with other payers and " +
        `idempotency key ${earlier.payment.idempotencyKey} of account ${account}`,
    );
  return {
    account,
    payment: { ...moveLegToFront(payment, account), idempotencyKey: earlier.payment.idempotencyKey },
  };
}

/** Returns the payment with the key of paymentId, and as the clients of release 4 signed it. */
export function attachPaymentId(
  paymentId: string,
  payment: Payment,
  signers: readonly Signer[],
): { current: KeyedPayment; release4: KeyedPayment } {
  const key = deriveIdempotencyKey(paymentId);
  if (payment.idempotencyKey !== undefined)
    throw new RangeError("a payment with a paymentId cannot have an idempotencyKey");
  const release4Key = deriveRelease4Key(paymentId, encodeRelease4Contents(payment));
  return {
    current: attachKey(orderLegs(payment), key, signers),
    release4: attachKey(payment, release4Key, signers),
  };
}

function attachKey(payment: Payment, idempotencyKey: string, signers: readonly Signer[]): KeyedPayment {
  const account = selectAccount(
    payment.type === "settlement" ? payment.legs[0]!.from : payment.account,
    signers,
  );
  return { account, payment: { ...payment, idempotencyKey } };
}

/** Puts the first leg of the lowest debited address in front, so that the key's account does not depend on the order. */
export function orderLegs(payment: Payment): Payment {
  if (payment.type !== "settlement") return payment;
  const first = payment.legs.toSorted((a, b) =>
    Buffer.compare(parseAddress(a.from), parseAddress(b.from)),
  )[0]!;
  return moveLegToFront(payment, first.from);
}

function moveLegToFront(payment: Payment, payer: string): Payment {
  if (payment.type !== "settlement") return payment;
  const first = payment.legs.find(({ from }) => equalBytes(parseAddress(from), parseAddress(payer)))!;
  const legs = [first, ...payment.legs.toSpliced(payment.legs.indexOf(first), 1)];
  return { ...payment, legs, account: payment.account && first.from };
}
