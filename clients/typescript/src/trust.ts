// Follows the validator set and protocol version through transitions.
import { Ancestry, type TrustedBlock } from "./ancestry.js";
import {
  matchesContext,
  readCertifiedHeader,
  readValidatorSet,
  verifyCertifiedHeader,
  type CertifiedHeader,
  type Header,
  type TrustContext,
} from "./blocks.js";
import { bytesToHex, concatBytes, decodeExactly, encodeList, equalBytes, type Reader } from "./encoding.js";
import { requireValid } from "./errors.js";
import { findContradiction } from "./transitions.js";

const MAX_CACHED_HEADERS = 8;

type Checkpoint = ReturnType<typeof readCheckpoint>;

function readCheckpoint(reader: Reader) {
  const [checkpoint, checkpointEncoding] = reader.readWithEncoding(() => ({
    ...readCertifiedHeader(reader),
    validatorSet: readValidatorSet(reader),
  }));
  requireValid(
    equalBytes(checkpoint.validatorSet.hash, checkpoint.header.nextValidatorsHash),
    `checkpoint at height ${checkpoint.header.height} has a set that does not match next_validators_hash`,
  );
  return { ...checkpoint, checkpointEncoding };
}

/** The verified checkpoints of one network. It needs no network access. */
export class TrustChain {
  readonly #genesis: Checkpoint;
  readonly #transitions: Checkpoint[] = [];
  /** The encodings of the latest certified headers that verified under the present transitions. */
  #verifiedEncodings: Buffer[] = [];
  /** Undefined without a trusted block. */
  readonly ancestry?: Ancestry;

  /** Only genesisHash and trustedBlock must come from a trusted source. */
  constructor(genesisHash: string, genesisCheckpoint: Uint8Array, trustedBlock?: TrustedBlock) {
    this.ancestry = trustedBlock && new Ancestry(trustedBlock);
    this.#genesis = decodeExactly(genesisCheckpoint, readCheckpoint);
    const actualHash = bytesToHex(this.#genesis.header.hash);
    requireValid(
      actualHash === genesisHash.toLowerCase(),
      `genesis hash is ${actualHash}, expected ${genesisHash}`,
    );
  }

  get genesisVersion(): number {
    return this.#genesis.header.version;
  }

  get lastCheckpointHeight(): bigint {
    return this.#transitions.at(-1)?.header.height ?? 0n;
  }

  listTransitions(): Header[] {
    return this.#transitions.map(({ header }) => header);
  }

  /** Ignores a height that is already covered, since concurrent calls fetch the same transitions. */
  addTransition(encodedCheckpoint: Uint8Array): void {
    const checkpoint = decodeExactly(encodedCheckpoint, readCheckpoint);
    const { header } = checkpoint;
    if (header.height <= this.lastCheckpointHeight) return;
    requireValid(
      header.version !== header.nextVersion || !equalBytes(header.validatorsHash, header.nextValidatorsHash),
      `checkpoint at height ${header.height} is not a transition`,
    );
    this.#verifyCertificate(checkpoint);
    this.#transitions.push(checkpoint);
    this.#verifiedEncodings = [];
  }

  /** Returns the genesis checkpoint followed by the list of transitions. */
  encodeCheckpoints(): Uint8Array {
    return concatBytes(
      this.#genesis.checkpointEncoding,
      encodeList(this.#transitions, (checkpoint) => checkpoint.checkpointEncoding),
    );
  }

  needsTransitions(header: Header): boolean {
    return !matchesContext(header, this.#getContext(header.height));
  }

  verifyHeader(certified: CertifiedHeader): void {
    if (!this.#verifiedEncodings.some((encoding) => encoding.equals(certified.encoding))) {
      this.#verifyCertificate(certified);
      this.#verifiedEncodings = [Buffer.from(certified.encoding), ...this.#verifiedEncodings].slice(
        0,
        MAX_CACHED_HEADERS,
      );
    }
    this.ancestry?.checkHeader(certified.header);
  }

  #verifyCertificate(certified: CertifiedHeader): void {
    verifyCertifiedHeader(certified, this.#getContext(certified.header.height));
    const contradiction = findContradiction(this.listTransitions(), certified.header);
    requireValid(!contradiction, `certificate is of a retired validator set: ${contradiction}`);
  }

  #getContext(height: bigint): TrustContext {
    const { header, validatorSet } =
      this.#transitions.findLast((checkpoint) => checkpoint.header.height < height) ?? this.#genesis;
    return { genesisHash: this.#genesis.header.hash, version: header.nextVersion, validatorSet };
  }
}
