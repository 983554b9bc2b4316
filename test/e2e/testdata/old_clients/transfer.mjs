// This program runs in the TypeScript package of a pinned release. Its arguments are an
// endpoint, the genesis hash, the key file of a funded account, and a recipient.
import { readFileSync } from "node:fs";
import { Client, parseKeyFile, signTransaction } from "@nerova/client";

const [url, genesisHash, keyPath, to] = process.argv.slice(2);
const client = new Client({ genesisHash, endpoints: [{ url }] });
const signers = [parseKeyFile(readFileSync(keyPath, "utf8"))];
const operation = { type: "transfer", to, assetId: 0, amount: 7n };
const receipt = await client.submitTransaction(await signTransaction(operation, signers, { genesisHash }));
console.log(`${receipt.code} ${(await client.getBalance(to, 0)).amount}`);
