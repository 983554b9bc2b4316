// Selects the asset and the outcome of a cancel from a fixed state.
import assert from "node:assert/strict";
import { test } from "node:test";
import { findCancelAsset } from "../src/cancels.js";
import { bytesToHex, concatBytes, encodeShort } from "../src/encoding.js";
import { Client, OutcomeUnknownError } from "../src/index.js";
import { deriveAddress, formatAddress, parseAddress } from "../src/keys.js";
import { computeAssetKey, computeBalanceKey } from "../src/state.js";
import { FakeNetwork, generateSigner } from "./fake-nodes.js";

test("the cancel of a mint names an asset that the account holds or issues", async () => {
  const generateAddress = () => deriveAddress(generateSigner().publicKey);
  const [issuer, holder, otherIssuer] = [generateAddress(), generateAddress(), generateAddress()];
  const encodeAsset = (code: string, address: string) =>
    concatBytes(encodeShort("code", code), Uint8Array.of(2), parseAddress(address));
  const state = new Map([
    [bytesToHex(computeAssetKey(0)), encodeAsset("EUR", issuer)],
    [bytesToHex(computeAssetKey(1)), encodeAsset("USD", otherIssuer)],
    [bytesToHex(computeBalanceKey(holder, 1)), new Uint8Array(16)],
  ]);
  let readCount = 0;
  const readState = async (key: Uint8Array) => {
    readCount++;
    return state.get(bytesToHex(key));
  };
  const payment = { type: "mint", to: issuer, assetId: 0, amount: 1n, idempotencyKey: "" } as const;
  assert.equal(await findCancelAsset(readState, { account: holder, payment }), 1);
  assert.equal(await findCancelAsset(readState, { account: otherIssuer, payment }), 1);
  readCount = 0;
  assert.equal(await findCancelAsset(readState, { account: issuer, payment }), 0);
  assert.equal(readCount, 1, "the current issuer needs no search");
});

test("a cancel does not report canceled after it saw a consumed key of release 4", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 1, ageMs: 0, signer: network.founder });
  const signer = generateSigner();
  const [owner, other] = [
    deriveAddress(signer.publicKey),
    formatAddress(new Uint8Array(parseAddress(deriveAddress(signer.publicKey)).length).fill(0xff)),
  ];
  let readCount = 0;
  // Only the second of three reads of the other payer's key succeeds.
  const node = await network.startNode(
    { latest },
    { GetKeyStatuses: () => (++readCount === 2 ? {} : { code: "permission_denied" }) },
  );
  const client = new Client({
    genesisHash: network.genesisHash,
    endpoints: [node],
    timeoutMs: 3_600_000,
    attemptTimeoutMs: 600_000,
    maxStateAgeMs: 3_600_000,
  });
  context.mock.method(client, "getKeyStatus", async (address: string) => ({
    status: address === other ? "consumed" : "canceled",
  }));
  context.mock.method(client, "submitTransaction", async () => ({ code: "succeeded" }));
  const legs = [
    { from: other, to: owner, assetId: 0, amount: 1n },
    { from: owner, to: other, assetId: 0, amount: 1n },
  ];
  await assert.rejects(
    client.cancelPayment("swap", { type: "settlement", legs }, [signer]),
    OutcomeUnknownError,
  );
  assert.equal(readCount, 3);
});
