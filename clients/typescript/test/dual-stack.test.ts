// Connects to a host with two addresses, of which only the first is reachable.
import assert from "node:assert/strict";
import dns, { type LookupAddress } from "node:dns";
import { once } from "node:events";
import { createServer } from "node:http";
import { getDefaultAutoSelectFamilyAttemptTimeout, type AddressInfo } from "node:net";
import { test } from "node:test";
import { NodeConnection } from "../src/api.js";

const ROUND_TRIP_MS = 300;

test("a dual-stack node beyond the default attempt timeout of Node.js is reachable", async (context) => {
  const server = createServer((_, response) => response.end('{"has_more":true}')).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  const defaultTimeoutMs = getDefaultAutoSelectFamilyAttemptTimeout();
  const addresses = [
    { address: "127.0.0.1", family: 4 },
    { address: "::1", family: 6 },
  ];
  context.mock.method(
    dns,
    "lookup",
    (_host: string, _options: object, report: (error: null, addresses: LookupAddress[]) => void) => {
      setImmediate(() => report(null, addresses));
      // The event loop runs timers before it polls sockets, so the handshake seems to take this long.
      setImmediate(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ROUND_TRIP_MS));
    },
  );
  const url = `http://localhost:${(server.address() as AddressInfo).port}`;
  const node = new NodeConnection(url, undefined, AbortSignal.timeout(60_000));
  assert.deepEqual(await node.callMethod("GetTransitions", {}), { has_more: true });
  assert.equal(getDefaultAutoSelectFamilyAttemptTimeout(), defaultTimeoutMs);
});
