// Runs calls whose responses take longer than the timeout of an attempt.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { NodePool } from "../src/nodes.js";

const ATTEMPT_TIMEOUT_MS = 250;

/** Calls a server that begins each response at once, while garbage is collected frequently. */
async function callSlowServer(
  context: TestContext,
  timeoutMs: number,
  continueResponse: (response: ServerResponse) => void,
): Promise<object> {
  setFlagsFromString("--expose-gc");
  const collectGarbage: () => void = runInNewContext("gc");
  const timer = setInterval(() => collectGarbage(), ATTEMPT_TIMEOUT_MS / 5);
  context.after(() => clearInterval(timer));
  const server = createServer((_, response) => {
    response.write('{"has_more":');
    continueResponse(response);
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const pool = new NodePool({
    genesisHash: "0".repeat(64),
    endpoints: [{ url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` }],
    maxStateAgeMs: 60_000,
    timeoutMs,
    attemptTimeoutMs: ATTEMPT_TIMEOUT_MS,
  });
  return pool.runWithFailover((node) => node.callMethod("GetStatement", {}));
}

test("a response that is still arriving gets more time in the next attempt", async (context) => {
  const page = await callSlowServer(context, 30_000, (response) =>
    setTimeout(() => response.end("true}"), 3 * ATTEMPT_TIMEOUT_MS),
  );
  assert.deepEqual(page, { has_more: true });
});

test("a response that stalls ends at the timeout", { timeout: 30_000 }, async (context) => {
  await assert.rejects(
    callSlowServer(context, 1_000, () => {}),
    /did not answer within/,
  );
});
