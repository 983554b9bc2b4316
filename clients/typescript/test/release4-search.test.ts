// Searches a statement of several pages for a payment of release 4.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { NodeConnection } from "../src/api.js";
import { ApiError } from "../src/errors.js";
import { HeartbeatMonitor } from "../src/heartbeats.js";
import { deriveAddress, signTransaction } from "../src/index.js";
import { parseAddress, type Signer } from "../src/keys.js";
import { NodePool } from "../src/nodes.js";
import type { Payment } from "../src/operations.js";
import { adoptKey, attachPaymentId, type KeyedPayment } from "../src/payment-id.js";
import { RESULT_CODE_OFFSET } from "../src/payments.js";
import { Release4Search } from "../src/release4-search.js";
import { encodeBase64, generateSigner } from "./fake-nodes.js";

const ATTEMPT_TIMEOUT_MS = 5_000;

for (const { name, matchIndex, failureIndex } of [
  { name: "each page of a search has its own timeout", matchIndex: 2, failureIndex: -1 },
  { name: "a search keeps its match when a later page fails", matchIndex: 0, failureIndex: 1 },
]) {
  test(name, async (context) => {
    const [signer, genesisHash] = [generateSigner(), "0".repeat(64)];
    const transfer = { type: "transfer", to: deriveAddress(signer.publicKey), assetId: 0 } as const;
    const { release4 } = attachPaymentId("rent", { ...transfer, amount: 800n }, [signer]);
    const { current } = attachPaymentId("rent", { ...transfer, amount: 900n }, [signer]);
    const entry = {
      transaction: encodeBase64(await signTransaction(release4.payment, [signer], { genesisHash })),
      receipt: { result: encodeBase64(new Uint8Array(RESULT_CODE_OFFSET + 1)) },
    };
    context.mock.timers.enable({ apis: ["setTimeout"] });
    let pageCount = 0;
    context.mock.method(NodeConnection.prototype, "callMethod", async function (this: NodeConnection) {
      const pageIndex = pageCount++;
      context.mock.timers.tick(0.6 * ATTEMPT_TIMEOUT_MS);
      await this.waitForSharedWork(Promise.resolve()); // Throws if the attempt has timed out.
      if (pageIndex === failureIndex) throw new ApiError("unavailable", "the node is stopping");
      return { blocks: [{ entries: pageIndex === matchIndex ? [entry] : [] }] };
    });
    context.mock.getter(NodePool.prototype, "verifiedHeight", () => 10_000n);
    const pool = new NodePool({
      genesisHash,
      endpoints: [{ url: "http://127.0.0.1" }],
      maxStateAgeMs: 60_000,
      timeoutMs: 3_600_000,
      attemptTimeoutMs: ATTEMPT_TIMEOUT_MS,
    });
    const matches = await new Release4Search(pool).findPayments("rent", current);
    assert.deepEqual(
      matches.map(({ payment }) => payment.idempotencyKey),
      [release4.payment.idempotencyKey],
    );
  });
}

const GENESIS_HASH = "0".repeat(64);
const [FIRST_URL, SECOND_URL] = ["http://127.0.0.1:1", "http://127.0.0.1:2"];
const NOT_INDEXED = new ApiError("failed_precondition", "the node keeps no statement index");

async function createPage(payment: Payment, signers: Signer[]): Promise<object> {
  const { release4 } = attachPaymentId("rent", payment, signers);
  const transaction = await signTransaction(release4.payment, signers, { genesisHash: GENESIS_HASH });
  const receipt = { result: encodeBase64(new Uint8Array(RESULT_CODE_OFFSET + 1)) };
  return { blocks: [{ entries: [{ transaction: encodeBase64(transaction), receipt }] }] };
}

/** Each call of findPayments runs at a new height. The time advances only through clock. */
function createSearch(
  context: TestContext,
  getPage: (url: string, fromHeight: bigint, fromIndex: number) => object,
  height = 100n,
) {
  const clock = { nowMs: 0 };
  context.mock.method(performance, "now", () => clock.nowMs);
  context.mock.method(HeartbeatMonitor.prototype, "watchEndpoint", () => () => {});
  context.mock.getter(NodePool.prototype, "verifiedHeight", () => height);
  context.mock.method(
    NodeConnection.prototype,
    "callMethod",
    async function (
      this: NodeConnection,
      _method: string,
      request: { from_height: string; from_index: number },
    ) {
      return getPage(this.endpoint, BigInt(request.from_height), request.from_index);
    },
  );
  const search = new Release4Search(
    new NodePool({
      genesisHash: GENESIS_HASH,
      endpoints: [{ url: FIRST_URL }, { url: SECOND_URL }],
      maxStateAgeMs: 60_000,
      timeoutMs: 3_600_000,
      attemptTimeoutMs: 600_000,
    }),
  );
  const findPayments = (current: KeyedPayment) => {
    height++;
    return search.findPayments("rent", current);
  };
  return { clock, findPayments };
}

async function createCorrection() {
  const signer = generateSigner();
  const transfer = { type: "transfer", to: deriveAddress(signer.publicKey), assetId: 0 } as const;
  const { current } = attachPaymentId("rent", { ...transfer, amount: 900n }, [signer]);
  return { current, page: await createPage({ ...transfer, amount: 800n }, [signer]) };
}

test("a search returns to the only index after a failure", async (context) => {
  const { current, page } = await createCorrection();
  let isRestarted = false;
  const { findPayments } = createSearch(context, (url) => {
    if (url === FIRST_URL) throw NOT_INDEXED;
    if (!isRestarted) throw new Error("connection refused");
    return page;
  });
  assert.equal((await findPayments(current)).length, 0);
  isRestarted = true;
  assert.equal((await findPayments(current)).length, 1);
});

test("a silent endpoint is probed once in 30 s", async (context) => {
  const { current } = await createCorrection();
  let requestCount = 0;
  const { clock, findPayments } = createSearch(context, (url) => {
    if (url === FIRST_URL) throw NOT_INDEXED;
    requestCount++;
    clock.nowMs += 1_500;
    throw new Error("no response");
  });
  for (const [idleMs, expectedCount] of [
    [0, 2],
    [0, 2],
    [10_000, 3],
    [20_000, 5],
  ] as const) {
    clock.nowMs += idleMs;
    await findPayments(current);
    assert.equal(requestCount, expectedCount);
  }
});

for (const isDelayed of [false, true]) {
  test(`a search continues below a short index${isDelayed ? " after a failure" : ""}`, async (context) => {
    const { current, page } = await createCorrection();
    const { clock, findPayments } = createSearch(context, (url, fromHeight) => {
      if (url === FIRST_URL) return { earliest_height: "50" };
      if (isDelayed && clock.nowMs === 0) throw new ApiError("unavailable", "the node is behind");
      return fromHeight === 1n ? page : {};
    });
    if (isDelayed) {
      assert.equal((await findPayments(current)).length, 0);
      clock.nowMs += 30_000;
    }
    assert.equal((await findPayments(current)).length, 1);
  });
}

test("a settlement of release 4 uses the ID of its lowest debited address", async (context) => {
  const getAddress = (signer: Signer): string => deriveAddress(signer.publicKey);
  const signers = [generateSigner(), generateSigner(), generateSigner()].sort((a, b) =>
    Buffer.compare(parseAddress(getAddress(b)), parseAddress(getAddress(a))),
  );
  const movement = { to: getAddress(generateSigner()), assetId: 0, amount: 1n };
  const legs = signers.map((signer) => ({ ...movement, from: getAddress(signer) }));
  const page = await createPage({ type: "settlement", legs }, signers);
  const { findPayments } = createSearch(context, () => page);
  const transfer = { ...movement, type: "transfer" } as const;
  const [, unrelated, owner] = signers.map((signer) => attachPaymentId("rent", transfer, [signer]).current);
  assert.deepEqual(await findPayments(unrelated!), []);
  const [earlier] = await findPayments(owner!);
  assert.throws(() => adoptKey(transfer, owner!.account, earlier!), /release 4 has paid/);
});

test("a search finds the newest entry after a large old file", async (context) => {
  const [{ current, page }, { page: rowPage }] = [await createCorrection(), await createCorrection()];
  const rowCount = 900;
  const { findPayments } = createSearch(
    context,
    (_url, fromHeight, fromIndex) => {
      if (fromHeight > 1n) return fromHeight === 2n ? page : {};
      const blocks = Array(50).fill((rowPage as { blocks: object[] }).blocks[0]);
      const end = fromIndex + blocks.length;
      return { blocks, has_more: true, next_height: end < rowCount ? "1" : "2", next_index: end % rowCount };
    },
    1_000_000n,
  );
  assert.equal((await findPayments(current)).length, 1);
});
