// Runs a call whose response takes longer than the timeout of an attempt.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { NodePool } from "../src/nodes.js";

test("a response that is still arriving gets more time in the next attempt", async (context) => {
  const attemptTimeoutMs = 250;
  const server = createServer((_, response) => {
    response.write('{"has_more":');
    setTimeout(() => response.end("true}"), 3 * attemptTimeoutMs);
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const pool = new NodePool({
    genesisHash: "0".repeat(64),
    endpoints: [{ url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` }],
    maxStateAgeMs: 60_000,
    timeoutMs: 30_000,
    attemptTimeoutMs,
  });
  const page = await pool.runWithFailover((node) => node.callMethod("GetStatement", {}));
  assert.deepEqual(page, { has_more: true });
});
