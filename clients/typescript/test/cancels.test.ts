// Selects the asset of a cancel from a fixed state.
import assert from "node:assert/strict";
import { test } from "node:test";
import { findCancelAsset } from "../src/cancels.js";
import { bytesToHex, concatBytes, encodeShort } from "../src/encoding.js";
import { deriveAddress, parseAddress } from "../src/keys.js";
import { computeAssetKey, computeBalanceKey } from "../src/state.js";
import { generateSigner } from "./fake-nodes.js";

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
