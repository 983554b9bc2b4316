// Finds a payment that release 4 made under a payment ID with any contents. Its key hashes those contents.
import { decodeBase64 } from "./api.js";
import { decodeTransaction } from "./decoding.js";
import { ApiError } from "./errors.js";
import { formatAddress, parseAddress } from "./keys.js";
import type { NodePool, RequestRunner } from "./nodes.js";
import { deriveRelease4Key, encodeRelease4Contents, orderLegs, type KeyedPayment } from "./payment-id.js";
import { RESULT_CODE_OFFSET } from "./payments.js";
import type { Position } from "./statement.js";

// The search reads backward, in growing ranges of heights. A page has the oldest entries of its range,
// so the rest of a full range is halved, and read newer half first. Each halving takes two pages.
// A page counts toward MAX_ENTRY_COUNT once all later heights are read.
const PAGE_SIZE = 50;
const MAX_ENTRY_COUNT = 800;
const MAX_PAGE_COUNT = 96;
const INITIAL_HEIGHT_COUNT = 256n;
const GROWTH_FACTOR = 16n;
const MAX_ACCOUNT_COUNT = 64;
/** An endpoint that did not answer is skipped for this long, or it would delay every payment. */
const EXCLUSION_MS = 10_000;
/** The time that a skipped endpoint has for its first response, if no other completes the search. */
const PROBE_TIMEOUT_MS = 1_500;
const SLOW_FAILURE_MS = 500;
/** Limits how often a search waits for a silent endpoint, or asks for heights that no index had. */
const RETRY_INTERVAL_MS = 30_000;

interface Candidate extends KeyedPayment {
  encodedContents: Uint8Array;
}

interface CandidatePage {
  from: Position;
  candidates: Candidate[];
}

interface SearchedStatement {
  /** The ends of the last successful read, and of the last read of any outcome. */
  readHeight: bigint;
  attemptedHeight: bigint;
  /** No index had the heights through missingHeight, which are requested again from retryAtMs on. */
  missingHeight: bigint;
  retryAtMs: number;
  /** Those of later heights come first. */
  candidates: Candidate[];
  runningRead?: Promise<void>;
}

/** Entries are not verified: the caller must prove that the key of a match is consumed. */
export class Release4Search {
  readonly #statements = new Map<string, SearchedStatement>();
  readonly #excludedUntilMs = new Map<string, number>();
  readonly #probeExcludedUntilMs = new Map<string, number>();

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
          (payment.type === "settlement" || hasIdOwner(candidate, account)) &&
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
      missingHeight: 0n,
      retryAtMs: 0,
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
    const readHeights = async (firstHeight: bigint, lastHeight: bigint) => {
      const result = await this.#searchEndpoints(
        address,
        firstHeight,
        lastHeight,
        (found, searchedHeight) => {
          statement.candidates =
            searchedHeight === toHeight
              ? mergeCandidates(found, statement.candidates)
              : mergeCandidates(statement.candidates, found);
        },
      );
      const { missingHeight, isTimedOut } = result;
      if (!isTimedOut && (lastHeight !== toHeight || (missingHeight > 0n && missingHeight < toHeight))) {
        statement.missingHeight = missingHeight;
        statement.retryAtMs = performance.now() + RETRY_INTERVAL_MS;
      }
      return result;
    };
    const { missingHeight, isTimedOut } = await readHeights(statement.readHeight + 1n, toHeight);
    if (!isTimedOut) {
      if (statement.missingHeight > 0n && performance.now() >= statement.retryAtMs)
        await readHeights(1n, statement.missingHeight);
      if (missingHeight < toHeight) statement.readHeight = toHeight;
      statement.attemptedHeight = toHeight;
    }
    statement.runningRead = undefined;
  }

  /**
   * Passes the candidates of each endpoint to visit, newest first and also after a failure, until the search is
   * complete. Each gets the heights below the indexes that were searched. missingHeight is the highest that is
   * left, or 0.
   */
  async #searchEndpoints(
    address: string,
    firstHeight: bigint,
    lastHeight: bigint,
    visit: (found: Candidate[], searchedHeight: bigint) => void,
  ): Promise<{ missingHeight: bigint; isTimedOut: boolean }> {
    let missingHeight = lastHeight;
    const search = async (runRequest: RequestRunner): Promise<boolean> => {
      const [pages, searchedHeight] = [[] as CandidatePage[], missingHeight];
      try {
        missingHeight = await searchStatement(runRequest, address, firstHeight, searchedHeight, pages);
      } finally {
        pages.sort((a, b) => Number(a.from.height - b.from.height) || a.from.index - b.from.index);
        visit(pages.flatMap(({ candidates }) => candidates).reverse(), searchedHeight);
      }
      return missingHeight === 0n;
    };
    const skippedUrls = new Set<string>();
    const outcome = await this.pool.tryEachEndpoint(async (url, runRequest) => {
      if (performance.now() < (this.#excludedUntilMs.get(url) ?? 0)) {
        skippedUrls.add(url);
        throw new Error(`${url} did not answer an earlier search`);
      }
      const runOrExclude: RequestRunner = (runAttempt) =>
        runRequest((node) =>
          runAttempt(node).catch((error: unknown) => {
            if (isNotIndexed(error)) this.#excludeFromProbes(url);
            if (!(error instanceof ApiError)) {
              this.#excludedUntilMs.set(url, performance.now() + EXCLUSION_MS);
              skippedUrls.add(url);
            }
            throw error;
          }),
        );
      if (!(await search(runOrExclude))) throw new Error(`${url} lacks height ${missingHeight}`);
    });
    if (outcome === "failed") await this.#searchSkippedEndpoints(skippedUrls, address, missingHeight, search);
    return { missingHeight, isTimedOut: outcome === "timeout" };
  }

  /**
   * Applies search to each of urls that has the statement at height, until it returns true, because a silent
   * endpoint may have recovered or be distant. A slow failure excludes its endpoint.
   */
  async #searchSkippedEndpoints(
    urls: Set<string>,
    address: string,
    height: bigint,
    search: (runRequest: RequestRunner) => Promise<boolean>,
  ): Promise<void> {
    const createRunner =
      (url: string, timeoutMs: number): RequestRunner =>
      (runAttempt) => {
        const startMs = performance.now();
        const [runQuery] = this.pool.listQueries(runAttempt, { firstUrl: url, timeoutMs });
        return runQuery!().catch((error: unknown) => {
          if (isNotIndexed(error) || performance.now() - startMs >= Math.min(SLOW_FAILURE_MS, timeoutMs / 2))
            this.#excludeFromProbes(url);
          throw error;
        });
      };
    const request = { address, from_height: `${height}`, to_height: `${height}`, min_height: `${height}` };
    const probes = new Map<string, Promise<{ url: string; isIndexed: boolean }>>();
    for (const url of urls) {
      if (performance.now() < (this.#probeExcludedUntilMs.get(url) ?? 0)) continue;
      const runProbe = createRunner(url, Math.min(PROBE_TIMEOUT_MS, this.pool.attemptTimeoutMs));
      probes.set(
        url,
        runProbe((node) => node.callMethod("GetStatement", { ...request, page_size: 1 })).then(
          () => ({ url, isIndexed: true }),
          () => ({ url, isIndexed: false }),
        ),
      );
    }
    while (probes.size > 0) {
      const { url, isIndexed } = await Promise.race(probes.values());
      probes.delete(url);
      if (isIndexed && (await search(createRunner(url, this.pool.attemptTimeoutMs)).catch(() => false)))
        return;
    }
  }

  #excludeFromProbes(url: string): void {
    this.#probeExcludedUntilMs.set(url, performance.now() + RETRY_INTERVAL_MS);
  }
}

function isNotIndexed(error: unknown): boolean {
  return error instanceof ApiError && error.status === "failed_precondition";
}

/** Release 4 gave the ID of a settlement to its first payer, and release 5 gives it to its lowest debited address. */
function hasIdOwner(earlier: KeyedPayment, account: string): boolean {
  const ordered = orderLegs(earlier.payment);
  return (
    earlier.account === account ||
    (ordered.type === "settlement" && formatAddress(parseAddress(ordered.legs[0]!.from)) === account)
  );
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

/** Appends to pages. Returns 0, unless it reaches the start of an index: then the highest height that the index lacks. */
async function searchStatement(
  runRequest: RequestRunner,
  address: string,
  firstHeight: bigint,
  lastHeight: bigint,
  pages: CandidatePage[],
): Promise<bigint> {
  /** The last element is the newest range. precedingCount entries directly before it are read, but not counted. */
  const unread: { from: Position; toHeight: bigint; precedingCount: number }[] = [];
  for (
    let toHeight = lastHeight, count = INITIAL_HEIGHT_COUNT;
    toHeight >= firstHeight;
    count *= GROWTH_FACTOR
  ) {
    const height = toHeight - count < firstHeight ? firstHeight : toHeight - count + 1n;
    unread.unshift({ from: { height, index: 0 }, toHeight, precedingCount: 0 });
    toHeight = height - 1n;
  }
  let earliestHeight = 0n;
  for (let pageCount = 0, entryCount = 0; ; pageCount++) {
    if (pageCount === MAX_PAGE_COUNT || entryCount >= MAX_ENTRY_COUNT) return 0n;
    const range = unread.pop();
    if (!range || range.toHeight < earliestHeight) break;
    const { toHeight, precedingCount } = range;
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
    const entries = page.blocks?.flatMap((block) => block.entries ?? []) ?? [];
    const candidates: Candidate[] = [];
    pages.push({ from, candidates });
    for (const { transaction, receipt } of entries) {
      const candidate =
        decodeBase64(receipt.result)[RESULT_CODE_OFFSET] === 0 && decodeCandidate(decodeBase64(transaction));
      if (candidate) candidates.push(candidate);
    }
    earliestHeight = BigInt(page.earliest_height ?? 0);
    const next = { height: BigInt(page.next_height ?? 0), index: page.next_index ?? 0 };
    if (!page.has_more || next.height > toHeight) {
      entryCount += precedingCount + entries.length;
      continue;
    }
    const deferredCount = from.height === toHeight ? 0 : entries.length;
    entryCount += entries.length - deferredCount;
    const middleHeight = (next.height + toHeight) / 2n;
    unread.push({ from: next, toHeight: middleHeight, precedingCount: precedingCount + deferredCount });
    if (middleHeight < toHeight)
      unread.push({ from: { height: middleHeight + 1n, index: 0 }, toHeight, precedingCount: 0 });
  }
  if (earliestHeight <= firstHeight) return 0n;
  return earliestHeight > lastHeight ? lastHeight : earliestHeight - 1n;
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
