// Headers, validator sets and certificates: docs/specification/blocks.md.
import { equalBytes, type Reader } from "./encoding.js";
import { requireValid } from "./errors.js";
import { computeHash, isValidSignature } from "./keys.js";

const MAX_VALIDATORS = 1024;
const MAX_EXTENSION_BYTES = 1024;
const VOTE_TYPE_PRECOMMIT = 3;

export type Header = ReturnType<typeof readHeader>;
export type ValidatorSet = ReturnType<typeof readValidatorSet>;

export interface CertifiedHeader {
  header: Header;
  /** Absent at height 0. */
  certificate?: ReturnType<typeof readCertificate>;
  encoding: Uint8Array;
}

/** What a verifier trusts about a range of heights. */
export interface TrustContext {
  genesisHash: Uint8Array;
  version: number;
  validatorSet: ValidatorSet;
}

export function readHeader(reader: Reader) {
  const [fields, encoding] = reader.readWithEncoding(() => ({
    version: reader.readNumber(16),
    nextVersion: reader.readNumber(16),
    height: reader.readBigInt(64),
    timeMs: reader.readBigInt(64),
    parentHash: reader.readFixed(32),
    proposerIndex: reader.readNumber(16),
    transactionCount: reader.readNumber(32),
    payloadHash: reader.readFixed(32),
    receiptsRoot: reader.readFixed(32),
    stateRoot: reader.readFixed(32),
    validatorsHash: reader.readFixed(32),
    nextValidatorsHash: reader.readFixed(32),
    extension: reader.readBytes(MAX_EXTENSION_BYTES),
  }));
  return { ...fields, hash: computeHash("header", encoding) };
}

/** The members are not validated: a set is used only if a verified header names its hash. */
export function readValidatorSet(reader: Reader) {
  const [validators, encoding] = reader.readWithEncoding(() =>
    reader.readList(MAX_VALIDATORS, () => ({
      publicKey: reader.readFixed(32),
      power: reader.readBigInt(64),
      operator: reader.readShort(),
    })),
  );
  return { validators, hash: computeHash("validatorSet", encoding) };
}

export function readBallot(reader: Reader) {
  const [fields, encoding] = reader.readWithEncoding(() => ({
    version: reader.readNumber(16),
    height: reader.readBigInt(64),
    round: reader.readNumber(32),
    type: reader.readNumber(8),
    blockHash: reader.readFixed(32),
  }));
  return { ...fields, encoding };
}

function readCertificate(reader: Reader) {
  return {
    ballot: readBallot(reader),
    signatures: reader.readList(MAX_VALIDATORS, () => ({
      validatorIndex: reader.readNumber(16),
      signature: reader.readFixed(64),
    })),
  };
}

export function readCertifiedHeader(reader: Reader): CertifiedHeader {
  const [fields, encoding] = reader.readWithEncoding(() => {
    const header = readHeader(reader);
    return header.height === 0n ? { header } : { header, certificate: readCertificate(reader) };
  });
  return { ...fields, encoding };
}

export function matchesContext(header: Header, context: TrustContext): boolean {
  return header.version === context.version && equalBytes(header.validatorsHash, context.validatorSet.hash);
}

/** Throws VerificationError unless the header is committed. */
export function verifyCertifiedHeader({ header, certificate }: CertifiedHeader, context: TrustContext): void {
  if (!certificate) {
    requireValid(
      equalBytes(header.hash, context.genesisHash),
      "header at height 0 does not have the trusted genesis hash",
    );
    return;
  }
  const { ballot, signatures } = certificate;
  const { validators } = context.validatorSet;
  const subject = `certificate at height ${header.height}`;
  requireValid(matchesContext(header, context), `${subject} is for an untrusted version or validator set`);
  requireValid(
    ballot.type === VOTE_TYPE_PRECOMMIT &&
      ballot.version === header.version &&
      ballot.height === header.height &&
      equalBytes(ballot.blockHash, header.hash),
    `${subject} is not a precommit for its header`,
  );
  const digest = computeHash("vote", context.genesisHash, ballot.encoding);
  let previousIndex = -1;
  let signedPower = 0n;
  for (const { validatorIndex, signature } of signatures) {
    const validator = validators[validatorIndex];
    requireValid(
      validator && validatorIndex > previousIndex,
      `${subject} has validator index ${validatorIndex} out of range or order`,
    );
    requireValid(
      isValidSignature(validator.publicKey, digest, signature),
      `${subject} has an invalid signature of validator ${validatorIndex}`,
    );
    previousIndex = validatorIndex;
    signedPower += validator.power;
  }
  const totalPower = validators.reduce((sum, validator) => sum + validator.power, 0n);
  requireValid(
    3n * signedPower > 2n * totalPower,
    `${subject} has power ${signedPower} of ${totalPower}, expected more than two thirds`,
  );
}
