// Counts the requests with which the client confirms a value that has no proof.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { NodeConnection } from "../src/api.js";
import { fetchState } from "../src/current-state.js";
import { concatBytes, encodeBytes } from "../src/encoding.js";
import { NodePool } from "../src/nodes.js";
import { computeAssetKey } from "../src/state.js";
import { encodeBase64, FakeNetwork } from "./fake-nodes.js";

const KEY = computeAssetKey(0);
const CORRECT_VALUE = 1;
const FALSE_VALUE = 2;
const TICK_MS = 50;
const BURST_LATENCY_MS = 700;
const DISTANT_LATENCY_MS = 300;

/** Mocks four nodes and the timers. Node 0 is the source of each read, and node 1 has confirmed the first. */
async function createFixture(context: TestContext, attemptTimeoutMs = 600_000) {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const responses: (number | "silent" | "failed" | "delayed" | "distant")[] = Array(4).fill(CORRECT_VALUE);
  const urls = responses.map((_, index) => `http://node${index}.invalid`);
  let requestCount = 0;
  const clock = { nowMs: 0 };
  context.mock.method(performance, "now", () => clock.nowMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(AbortSignal, "timeout", () => new AbortController().signal);
  context.mock.method(
    NodeConnection.prototype,
    "callMethod",
    async function (this: NodeConnection, method: string) {
      if (method === "GetGenesis") return { checkpoint: encodeBase64(network.genesisCheckpoint) };
      if (method !== "GetState") return {};
      requestCount++;
      let response = responses[urls.indexOf(this.endpoint)]!;
      if (response === "delayed" || response === "distant") {
        const latencyMs = response === "delayed" ? BURST_LATENCY_MS : DISTANT_LATENCY_MS;
        response = await new Promise<number>((resolve) => setTimeout(resolve, latencyMs, CORRECT_VALUE));
      }
      if (response === "silent") return new Promise(() => {});
      if (response === "failed") throw new Error("connection refused");
      const proof = concatBytes(new Uint8Array(4), encodeBytes(concatBytes(KEY, Uint8Array.of(1, response))));
      return {
        proof: { certified_header: encodeBase64(latest.certifiedHeader), proof: encodeBase64(proof) },
      };
    },
  );
  const pool = new NodePool({
    genesisHash: network.genesisHash,
    endpoints: urls.map((url) => ({ url })),
    trustsNodeState: true,
    maxStateAgeMs: 600_000,
    timeoutMs: 600_000,
    attemptTimeoutMs,
  });
  const source = new NodeConnection(urls[0]!, undefined, new AbortController().signal);
  const runRead = async () => {
    requestCount = 0;
    let outcome: number | "rejected" | undefined;
    fetchState(pool, source, KEY).then(
      ({ value }) => (outcome = value![0]),
      () => (outcome = "rejected"),
    );
    await yieldToEventLoop();
    for (let elapsedMs = 0; outcome === undefined; elapsedMs += TICK_MS) {
      assert.ok(elapsedMs < Math.min(attemptTimeoutMs, 1000), `the read is pending after ${elapsedMs} ms`);
      context.mock.timers.tick(TICK_MS);
      await yieldToEventLoop();
    }
    return { outcome, requestCount };
  };
  assert.deepEqual(await runRead(), { outcome: CORRECT_VALUE, requestCount: 4 });
  return { responses, runRead, clock, pool, source, urls };
}

test("an unproven read takes two requests while the last confirming node agrees", async (context) => {
  const { runRead } = await createFixture(context);
  assert.deepEqual(await runRead(), { outcome: CORRECT_VALUE, requestCount: 2 });
});

for (const response of ["silent", "failed", FALSE_VALUE] as const)
  test(`another node replaces a confirming node whose response is ${response}`, async (context) => {
    const { responses, runRead } = await createFixture(context);
    responses.splice(1, 2, response, "silent");
    assert.deepEqual(await runRead(), { outcome: CORRECT_VALUE, requestCount: 4 });
    assert.deepEqual(await runRead(), { outcome: CORRECT_VALUE, requestCount: 2 });
  });

test("a silent confirming node is replaced within a short attemptTimeoutMs", async (context) => {
  const { responses, runRead } = await createFixture(context, 300);
  responses[1] = "silent";
  assert.deepEqual(await runRead(), { outcome: CORRECT_VALUE, requestCount: 4 });
});

test("one read of a burst replaces a distant confirming node after 3 s", async (context) => {
  const { responses, runRead, clock, pool, source, urls } = await createFixture(context);
  responses[1] = "distant";
  assert.deepEqual(await runRead(), { outcome: CORRECT_VALUE, requestCount: 2 });
  clock.nowMs += 3000;
  // The second read ends last, with a confirmation of the distant node.
  const firstRead = fetchState(pool, source, KEY);
  assert.deepEqual(await runRead(), { outcome: CORRECT_VALUE, requestCount: 5 });
  await firstRead;
  assert.equal(pool.confirmingUrl, urls[2]);
});

test("a false value is rejected after earlier reads were confirmed", async (context) => {
  const { responses, runRead } = await createFixture(context);
  responses[0] = FALSE_VALUE;
  assert.deepEqual(await runRead(), { outcome: "rejected", requestCount: 4 });
});

// An open bug: journal/typescript-burst-timeouts.md. Remove assert.throws when it is fixed.
test("expected failure: the latency of a burst adds no confirmation requests", async (context) => {
  const { responses, runRead } = await createFixture(context);
  responses.fill("delayed", 1);
  const { outcome, requestCount } = await runRead();
  assert.equal(outcome, CORRECT_VALUE);
  assert.throws(() => assert.equal(requestCount, 2), { code: "ERR_ASSERTION", actual: 4 });
});
