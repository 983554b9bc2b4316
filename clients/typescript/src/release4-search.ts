// Finds a payment that release 4 made under a payment ID with any contents. Its key hashes those contents.
import { decodeBase64 } from "./api.js";
import { decodeTransaction } from "./decoding.js";
import { ApiError } from "./errors.js";
import { formatAddress, parseAddress } from "./keys.js";
import type { NodePool, RequestRunner } from "./nodes.js";
import { deriveRelease4Key, encodeRelease4Contents, type KeyedPayment } from "./payment-id.js";
import { RESULT_CODE_OFFSET } from "./payments.js";
import type { Position } from "./statement.js";

// The search reads backward, in growing ranges of heights. A page has the oldest entries of its range,
// so the rest of a full range is halved, and read newer half first.
const PAGE_SIZE = 50;
const MAX_ENTRY_COUNT = 800;
const MAX_PAGE_COUNT = 32;
const INITIAL_HEIGHT_COUNT = 256n;
const GROWTH_FACTOR = 16n;
const MAX_ACCOUNT_COUNT = 64;
/** An endpoint that did not answer is omitted for this long, or it would delay every payment. */
const EXCLUSION_MS = 10_000;

interface Candidate extends KeyedPayment {
  encodedContents: Uint8Array;
}

interface SearchedStatement {
  /** The ends of the last successful read, and of the last read of any outcome. */
  readHeight: bigint;
  attemptedHeight: bigint;
  /** Those of later reads come first. */
  candidates: Candidate[];
  runningRead?: Promise<void>;
}

/** Entries are not verified: the caller must prove that the key of a match is consumed. */
export class Release4Search {
  readonly #statements = new Map<string, SearchedStatement>();
  readonly #excludedUntilMs = new Map<string, number>();

  constructor(private readonly pool: NodePool) {}

  /** An empty result proves nothing, because nodes need not keep a statement index. */
  async findPayments(paymentId: string, { account, payment }: KeyedPayment): Promise<KeyedPayment[]> {
    const normalizeAddress = (address: string): string => formatAddress(parseAddress(address));
    const spellings = [...new Set([paymentId, paymentId.toLowerCase(), paymentId.toUpperCase()])];
    // Release 4 gave the key of a settlement to the payer of whichever leg was first.
    const listPayers = ({ account, payment }: KeyedPayment): string[] =>
      payment.type === "settlement" ? payment.legs.map(({ from }) => normalizeAddress(from)) : [account];
    const payers = listPayers({ account, payment });
    const listLegParties = ({ payment }: KeyedPayment): string[] =>
      payment.type === "settlement"
        ? payment.legs.map(({ from, to }) => normalizeAddress(from) + normalizeAddress(to))
        : [];
    const legParties = listLegParties({ account, payment });
    const matches: KeyedPayment[] = [];
    for (const payer of new Set(payers)) {
      // A mint is not in its issuer's statement.
      const candidates = await this.#listCandidates(
        payment.type === "mint" ? normalizeAddress(payment.to) : payer,
      );
      const match = candidates.find(
        (candidate) =>
          (payment.type === "settlement" || candidate.account === account) &&
          // A counterparty may have used the same ID for an unrelated payment.
          (listPayers(candidate).includes(account) ||
            listLegParties(candidate).some((parties) => legParties.includes(parties))) &&
          spellings.some(
            (text) => deriveRelease4Key(text, candidate.encodedContents) === candidate.payment.idempotencyKey,
          ),
      );
      if (match) matches.push(match);
    }
    return matches;
  }

  /** Concurrent payments of an account share one read, which covers only new heights. */
  async #listCandidates(address: string): Promise<Candidate[]> {
    const statement = this.#statements.get(address) ?? {
      readHeight: 0n,
      attemptedHeight: 0n,
      candidates: [],
    };
    if (!this.#statements.has(address) && this.#statements.size === MAX_ACCOUNT_COUNT)
      this.#statements.clear();
    this.#statements.set(address, statement);
    for (const minHeight = this.pool.verifiedHeight; statement.attemptedHeight < minHeight;) {
      statement.runningRead ??= this.pool.runSharedWork(() => this.#readNewEntries(address, statement));
      if (!(await this.pool.waitUntilDeadline(statement.runningRead.then(() => true))))
        throw new Error(`the statement of ${address} was not read within timeoutMs`);
    }
    return statement.candidates;
  }

  async #readNewEntries(address: string, statement: SearchedStatement): Promise<void> {
    const toHeight = this.pool.verifiedHeight;
    const outcome = await this.pool.tryEachEndpoint(async (url, runRequest) => {
      if (performance.now() < (this.#excludedUntilMs.get(url) ?? 0))
        throw new Error(`${url} did not answer an earlier search`);
      const runOrExclude: RequestRunner = (runAttempt) =>
        runRequest((node) =>
          runAttempt(node).catch((error: unknown) => {
            if (!(error instanceof ApiError))
              this.#excludedUntilMs.set(url, performance.now() + EXCLUSION_MS);
            throw error;
          }),
        );
      const found: Candidate[] = [];
      try {
        for await (const candidate of searchStatement(
          runOrExclude,
          address,
          statement.readHeight + 1n,
          toHeight,
        ))
          found.push(candidate);
      } finally {
        statement.candidates = mergeCandidates(found, statement.candidates);
      }
    });
    if (outcome === "completed") statement.readHeight = toHeight;
    if (outcome !== "timeout") statement.attemptedHeight = toHeight;
    statement.runningRead = undefined;
  }
}

/** Omits duplicates, because the heights of a failed read are read again. */
function mergeCandidates(newer: Candidate[], older: Candidate[]): Candidate[] {
  const formatKey = ({ account, payment }: Candidate): string => `${account} ${payment.idempotencyKey}`;
  const newerKeys = new Set(newer.map(formatKey));
  return [...newer, ...older.filter((candidate) => !newerKeys.has(formatKey(candidate)))].slice(
    0,
    MAX_ENTRY_COUNT + PAGE_SIZE,
  );
}

async function* searchStatement(
  runRequest: RequestRunner,
  address: string,
  firstHeight: bigint,
  lastHeight: bigint,
): AsyncGenerator<Candidate> {
  /** The last element is the newest range. */
  const unread: { from: Position; toHeight: bigint }[] = [];
  for (
    let toHeight = lastHeight, count = INITIAL_HEIGHT_COUNT;
    toHeight >= firstHeight;
    count *= GROWTH_FACTOR
  ) {
    const height = toHeight - count < firstHeight ? firstHeight : toHeight - count + 1n;
    unread.unshift({ from: { height, index: 0 }, toHeight });
    toHeight = height - 1n;
  }
  let earliestHeight = 0n;
  for (
    let pageCount = 0, entryCount = 0;
    pageCount < MAX_PAGE_COUNT && entryCount < MAX_ENTRY_COUNT;
    pageCount++
  ) {
    const range = unread.pop();
    if (!range || range.toHeight < earliestHeight) break;
    const { toHeight } = range;
    const from = range.from.height < earliestHeight ? { height: earliestHeight, index: 0 } : range.from;
    const page = await runRequest((node) =>
      node.callMethod("GetStatement", {
        address,
        from_height: `${from.height}`,
        from_index: from.index,
        to_height: `${toHeight}`,
        min_height: `${toHeight}`,
        page_size: PAGE_SIZE,
      }),
    );
    for (const { transaction, receipt } of page.blocks?.flatMap((block) => block.entries ?? []) ?? []) {
      entryCount++;
      const candidate =
        decodeBase64(receipt.result)[RESULT_CODE_OFFSET] === 0 && decodeCandidate(decodeBase64(transaction));
      if (candidate) yield candidate;
    }
    earliestHeight = BigInt(page.earliest_height ?? 0);
    const next = { height: BigInt(page.next_height ?? 0), index: page.next_index ?? 0 };
    if (!page.has_more || next.height > toHeight) continue;
    const middleHeight = (next.height + toHeight) / 2n;
    unread.push({ from: next, toHeight: middleHeight });
    if (middleHeight < toHeight) unread.push({ from: { height: middleHeight + 1n, index: 0 }, toHeight });
  }
}

/** Returns a payment whose key has index 0, as every key of a payment ID does. */
function decodeCandidate(transaction: Uint8Array): Candidate | undefined {
  const { account, operation } = decodeTransaction(transaction);
  if (!account || !operation || operation.type === "cancel" || !("idempotencyKey" in operation))
    return undefined;
  const { idempotencyKey } = operation;
  if (!idempotencyKey?.endsWith(":0")) return undefined;
  return {
    account,
    payment: { ...operation, idempotencyKey },
    encodedContents: encodeRelease4Contents(operation),
  };
}
