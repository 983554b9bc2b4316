// Searches a statement of several pages for a payment of release 4.
import assert from "node:assert/strict";
import { test } from "node:test";
import { NodeConnection } from "../src/api.js";
import { ApiError } from "../src/errors.js";
import { deriveAddress, signTransaction } from "../src/index.js";
import { NodePool } from "../src/nodes.js";
import { attachPaymentId } from "../src/payment-id.js";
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
