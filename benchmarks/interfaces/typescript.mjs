// Times the TypeScript client against a running network. docs/interface-performance.md has the results.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Client, deriveAddress, parseKeyFile } from "../../clients/typescript/dist/src/index.js";
import { isValidSignature } from "../../clients/typescript/dist/src/keys.js";

if (process.argv.length !== 3) throw new Error("expected one argument: a file with the output of `nerova devnet up --json`");
const network = JSON.parse(readFileSync(process.argv[2], "utf8"));
const endpoints = network.validators.map(({ endpoint }) => ({ url: endpoint }));
const client = new Client({ genesisHash: network.genesis_hash, endpoints });
const signer = parseKeyFile(readFileSync(network.accounts[0].key_path, "utf8"));
const transfer = { type: "transfer", to: deriveAddress(signer.publicKey), assetId: 0, amount: 1n };

async function measureCall(name, call) {
  const [startMs, startUsage] = [performance.now(), process.cpuUsage()];
  const result = await call();
  const { user, system } = process.cpuUsage(startUsage);
  console.log(`${name}: ${Math.round(performance.now() - startMs)} ms, ${Math.round((user + system) / 1000)} ms of CPU`);
  return result;
}

const signTransfers = (count) => Promise.all(Array.from({ length: count }, () => client.signTransaction(transfer, [signer])));
const requireSuccess = (receipts) => receipts.forEach((receipt) => assert.equal(receipt.code, "succeeded", receipt.message));

requireSuccess(await client.submitBatch(await signTransfers(10)));
const batch = await measureCall("sign 10,000 transfers", () => signTransfers(10_000));
requireSuccess(await measureCall("batch of 10,000", () => client.submitBatch(batch)));
const singles = await signTransfers(500);
requireSuccess(await measureCall("500 concurrent transfers", () => Promise.all(singles.map((single) => client.submitTransaction(single)))));
await measureCall("200 consecutive balances", async () => {
  for (let count = 0; count < 200; count++) assert.ok((await client.getBalance(transfer.to, 0)).amount > 0n);
});
const payOnce = async (paymentId) => assert.equal((await client.payOnce(paymentId, transfer, [signer])).receipt.code, "succeeded");
const idPrefix = `run-${Date.now()}`;
await measureCall("10 consecutive payments with an ID", async () => {
  for (let index = 0; index < 10; index++) await payOnce(`${idPrefix}-single-${index}`);
});
await measureCall("2,000 concurrent payments with an ID", () => Promise.all(Array.from({ length: 2000 }, (_, index) => payOnce(`${idPrefix}-${index}`))));
const digest = new Uint8Array(32);
const signature = await signer.signDigest(digest);
await measureCall("101 signatures of a certificate", () => {
  for (let count = 0; count < 101; count++) assert.ok(isValidSignature(signer.publicKey, digest, signature));
});
