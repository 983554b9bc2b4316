// Checks a checkpoint at a node that refuses the request for its header.
import assert from "node:assert/strict";
import { test } from "node:test";
import { checkKeptChain } from "../src/ancestry.js";
import { NodeConnection } from "../src/api.js";
import { ApiError } from "../src/errors.js";
import { Client, deriveAddress } from "../src/index.js";
import { FakeNetwork } from "./fake-nodes.js";

test("the limit of block streams does not bypass the checkpoint", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const refusals = [
    { code: "resource_exhausted", message: "client has reached its limit of 16 block streams" },
    { code: "not_found", message: "height 1 is pruned" },
  ];
  const client = new Client({
    genesisHash: network.genesisHash,
    endpoints: [await network.startNode({ latest }, { StreamBlocks: () => refusals.shift()! })],
    trustedBlock: { height: 1n, hash: "0".repeat(64), commonHeight: 0n },
    attemptTimeoutMs: 60_000,
  });
  await client.getBalance(deriveAddress(network.founder.publicKey), 0);
  assert.deepEqual(refusals, [], "the balance was returned before the check had ended");
});

test("every resource limit fails the check of a checkpoint", async (context) => {
  for (const limit of ["16 block streams", "1024 bytes"]) {
    const node = new NodeConnection("http://127.0.0.1", undefined, context.signal);
    const refusal = new ApiError("resource_exhausted", `client has reached its limit of ${limit}`);
    node.fetchHeaders = () => Promise.reject(refusal);
    await assert.rejects(
      checkKeptChain(node, { height: 1n, hash: "0".repeat(64), commonHeight: 0n }),
      refusal,
    );
  }
});
