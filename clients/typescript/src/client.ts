// Submission and verified reads, with failover between nodes.
import { setTimeout as sleep } from "node:timers/promises";
import { validateTrustedBlock, type TrustedBlock } from "./ancestry.js";
import { decodeBase64, NodeConnection, type BlockReceipts, type Outcomes } from "./api.js";
import { readCertifiedHeader, type CertifiedHeader, type Header } from "./blocks.js";
import {
  concatBytes,
  decodeExactly,
  encodeBytes32,
  encodeUnsigned,
  equalBytes,
  hexToBytes,
} from "./encoding.js";
import { ApiError, requireInRange, requireValid, VerificationError } from "./errors.js";
import { verifyReceipt, type Receipt } from "./receipt.js";
import { computeBalanceKey, decodeBalance, verifyStateProof } from "./state.js";
import { Submission, type Outcome } from "./submission.js";
import { getExpiryMs } from "./transaction.js";
import { TrustChain } from "./trust.js";

const MAX_BATCH_TRANSACTIONS = 10_000;
// In base64 this stays below the request limit of 4 MiB.
const MAX_BATCH_BYTES = 3_000_000;
const RETRY_DELAY_MS = 250;

export interface ClientOptions {
  /** In hexadecimal, from a source that you trust. Everything else is verified against it. */
  genesisHash: string;
  /** Names the chain that the operators kept after a fork. */
  trustedBlock?: TrustedBlock;
  /** A token is sent only to its own URL, since nodes belong to different operators. */
  endpoints: readonly { url: string; token?: string }[];
  /** The limit of one call, failover included. 180 s by default, which outlasts the default expiry. */
  timeoutMs?: number;
  /** The limit at one node before the next is tried. 5 s by default. */
  attemptTimeoutMs?: number;
  /** The number of endpoints that must report "expired". By default 2, or 1 with a single endpoint. */
  expiryConfirmations?: number;
  /** The greatest accepted age of a balance's header by the local clock. 60 s by default. */
  maxStateAgeMs?: number;
}

export interface Balance {
  amount: bigint;
  height: bigint;
  timeMs: bigint;
}

export class Client {
  readonly #options: Required<Omit<ClientOptions, "trustedBlock">>;
  readonly #trustedBlock?: TrustedBlock;
  // Each endpoint has its own chain, so one that omits transitions cannot invalidate another's headers.
  readonly #chains = new Map<string, TrustChain>();
  #preferredIndex = 0;
  #verifiedHeight = 0n;

  constructor(options: ClientOptions) {
    encodeBytes32("genesisHash", hexToBytes(options.genesisHash));
    const endpoints = options.endpoints.map(({ url, token }) => {
      if (!/^https?:\/\//i.test(url))
        throw new RangeError(`endpoint ${JSON.stringify(url)} must start with http:// or https://`);
      return { url: new URL(url).href.replace(/\/$/, ""), token };
    });
    if (endpoints.length === 0) throw new RangeError("endpoints is empty");
    const distinctCount = new Set(endpoints.map(({ url }) => url)).size;
    const {
      genesisHash,
      timeoutMs = 180_000,
      attemptTimeoutMs = 5_000,
      maxStateAgeMs = 60_000,
      expiryConfirmations = Math.min(2, distinctCount),
    } = options;
    requireInRange("expiryConfirmations", expiryConfirmations, 1, distinctCount);
    this.#trustedBlock = options.trustedBlock && validateTrustedBlock(options.trustedBlock);
    this.#options = {
      genesisHash,
      endpoints,
      timeoutMs,
      attemptTimeoutMs,
      maxStateAgeMs,
      expiryConfirmations,
    };
  }

  /** Returns the verified receipt, whose code may be a failure. Throws RefusalError or OutcomeUnknownError. */
  async submitTransaction(transaction: Uint8Array): Promise<Receipt> {
    const [outcome] = await this.submitBatch([transaction]);
    if (outcome instanceof Error) throw outcome;
    return outcome!;
  }

  /** Returns one outcome per transaction, in order. A batch is not atomic. */
  async submitBatch(transactions: readonly Uint8Array[]): Promise<Outcome[]> {
    if (transactions.length === 0) return [];
    requireInRange("transaction count", transactions.length, 1, MAX_BATCH_TRANSACTIONS);
    const byteCount = transactions.reduce((sum, transaction) => sum + transaction.length, 0);
    requireInRange("batch size in bytes", byteCount, 1, MAX_BATCH_BYTES);
    const submissions = transactions.map(
      (transaction) => new Submission(transaction, this.#options.expiryConfirmations),
    );
    const listPending = () => submissions.filter((submission) => !submission.outcome);
    const failure = await this.#runWithFailover(async (node) => {
      await this.#submitToNode(node, listPending());
      if (listPending().length > 0) throw new Error(`${node.endpoint} returned no final outcome`);
    }).catch((error: unknown) => error);
    return submissions.map((submission) => submission.getFinalOutcome(failure));
  }

  /** Returns a proven balance at minHeight or later, and no older than any earlier result of this client. */
  async getBalance(address: string, assetId: number, minHeight = 0n): Promise<Balance> {
    const key = computeBalanceKey(address, assetId);
    if (minHeight < this.#verifiedHeight) minHeight = this.#verifiedHeight;
    return this.#runWithFailover(async (node) => {
      const { proof } = await node.callMethod("GetBalance", {
        address,
        asset_id: assetId,
        min_height: `${minHeight}`,
      });
      const { height, timeMs, stateRoot } = await this.#verifyHeader(
        node,
        decodeBase64(proof?.certified_header),
      );
      const ageMs = Date.now() - Number(timeMs);
      requireValid(height >= minHeight, `balance is at height ${height}, expected at least ${minHeight}`);
      requireValid(ageMs <= this.#options.maxStateAgeMs, `balance is ${ageMs} ms old, above maxStateAgeMs`);
      return {
        amount: decodeBalance(verifyStateProof(decodeBase64(proof?.proof), key, stateRoot)),
        height,
        timeMs,
      };
    });
  }

  /** Tries the endpoints in turn until the timeout, or until each has failed in a way that a retry cannot fix. */
  async #runWithFailover<T>(runAttempt: (node: NodeConnection) => Promise<T>): Promise<T> {
    const { endpoints, timeoutMs, attemptTimeoutMs } = this.#options;
    const deadline = performance.now() + timeoutMs;
    const permanentlyFailedIndexes = new Set<number>();
    const firstIndex = this.#preferredIndex;
    for (let attemptCount = 0; ; attemptCount++) {
      const index = (firstIndex + attemptCount) % endpoints.length;
      if (attemptCount > 0 && index === firstIndex) await sleep(RETRY_DELAY_MS * (1 + Math.random()));
      const { url, token } = endpoints[index]!;
      const remainingMs = Math.max(1, Math.ceil(deadline - performance.now()));
      try {
        const signal = AbortSignal.timeout(Math.min(attemptTimeoutMs, remainingMs));
        const result = await runAttempt(new NodeConnection(url, token, signal));
        this.#preferredIndex = index;
        return result;
      } catch (error) {
        if (isPermanentFailure(error)) permanentlyFailedIndexes.add(index);
        if (permanentlyFailedIndexes.size === endpoints.length || performance.now() >= deadline) throw error;
      }
    }
  }

  async #submitToNode(node: NodeConnection, submissions: Submission[]): Promise<void> {
    // A node of another network must fail here, not refuse the transactions.
    await this.#getChain(node);
    for (const submission of submissions) submission.openCopyCount++;
    const { outcomes } = await node.callMethod("SubmitBatch", {
      transactions: submissions.map(({ transaction }) => Buffer.from(transaction).toString("base64")),
      // Partial outcomes must arrive before the attempt is aborted.
      timeout_ms: Math.ceil(this.#options.attemptTimeoutMs * 0.8),
    });
    for (const block of outcomes?.blocks ?? []) await this.#recordReceipts(node, block, submissions);
    await this.#recordRefusals(node, outcomes ?? {}, submissions);
  }

  async #recordReceipts(
    node: NodeConnection,
    block: BlockReceipts,
    submissions: Submission[],
  ): Promise<void> {
    const encodedHeader = decodeBase64(block.certified_header);
    const { hash } = await this.#verifyHeader(node, encodedHeader);
    // The certificate is verified once per block, not once per receipt.
    const verifyHeader = ({ header }: CertifiedHeader) =>
      requireValid(equalBytes(header.hash, hash), "receipt does not contain the verified header");
    for (const entry of block.receipts ?? []) {
      const submission = submissions[Number(entry.entry_index ?? 0)];
      requireValid(submission, `receipt has unknown entry_index ${Number(entry.entry_index)}`);
      const path = decodeBase64(entry.path);
      const encoded = concatBytes(
        decodeBase64(entry.result),
        encodeUnsigned("index", entry.index ?? 0, 32),
        encodeUnsigned("path length", path.length / 32, 32),
        path,
        encodedHeader,
      );
      submission.outcome = verifyReceipt(encoded, submission.transactionId, { verifyHeader });
    }
  }

  async #recordRefusals(node: NodeConnection, outcomes: Outcomes, submissions: Submission[]): Promise<void> {
    // A repeated refusal must not also cancel a copy that was sent to another node.
    const refusals = new Map(
      outcomes.refusals?.map((refusal) => [Number(refusal.entry_index ?? 0), refusal]),
    );
    let expiryHeader: Header | undefined;
    for (const [index, submission] of submissions.entries()) {
      const refusal = refusals.get(index);
      if (!refusal || submission.outcome) continue;
      if (refusal.code === "expired") {
        expiryHeader ??= await this.#verifyHeader(node, decodeBase64(outcomes.expiry_proof));
        requireValid(
          expiryHeader.timeMs > getExpiryMs(submission.transactionId),
          "time of expiry_proof is not after the expiry",
        );
      }
      submission.recordRefusal(refusal, node.endpoint);
    }
  }

  async #getChain(node: NodeConnection): Promise<TrustChain> {
    let chain = this.#chains.get(node.endpoint);
    if (!chain) {
      const { checkpoint } = await node.callMethod("GetGenesis", {});
      chain = new TrustChain(this.#options.genesisHash, decodeBase64(checkpoint), this.#trustedBlock);
      this.#chains.set(node.endpoint, chain);
    }
    return chain;
  }

  async #verifyHeader(node: NodeConnection, encoded: Uint8Array): Promise<Header> {
    const certified = decodeExactly(encoded, readCertifiedHeader);
    const { header } = certified;
    const chain = await this.#getChain(node);
    while (chain.needsTransitions(header)) {
      const afterHeight = chain.lastCheckpointHeight;
      const { checkpoints = [] } = await node.callMethod("GetTransitions", {
        after_height: `${afterHeight}`,
      });
      for (const checkpoint of checkpoints) chain.addTransition(decodeBase64(checkpoint));
      requireValid(
        chain.lastCheckpointHeight > afterHeight,
        `no transition leads to the version and validator set of height ${header.height}`,
      );
    }
    await chain.ancestry?.fetchHeaders(node, header.height);
    chain.verifyHeader(certified);
    if (header.height > this.#verifiedHeight) this.#verifiedHeight = header.height;
    return header;
  }
}

function isPermanentFailure(error: unknown): boolean {
  return (
    error instanceof VerificationError ||
    (error instanceof ApiError && ["unauthenticated", "invalid_argument"].includes(error.status))
  );
}
