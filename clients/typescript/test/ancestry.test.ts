// Checks a checkpoint at a node that refuses the request for its header.
import assert from "node:assert/strict";
import { test } from "node:test";
import { checkKeptChain } from "../src/ancestry.js";
import { NodeConnection } from "../src/api.js";
import { ApiError } from "../src/errors.js";

test("only the limit of block streams defers the check of a checkpoint", async (context) => {
  const checkAtLimit = (limit: string): Promise<boolean> => {
    const node = new NodeConnection("http://127.0.0.1", undefined, context.signal);
    node.fetchHeaders = () =>
      Promise.reject(new ApiError("resource_exhausted", `client has reached its limit of ${limit}`));
    return checkKeptChain(node, { height: 1n, hash: "0".repeat(64), commonHeight: 0n });
  };
  assert.equal(await checkAtLimit("16 block streams"), false);
  await assert.rejects(checkAtLimit("1024 bytes"), /1024 bytes/);
});
