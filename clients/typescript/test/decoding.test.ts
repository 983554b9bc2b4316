import assert from "node:assert/strict";
import { test } from "node:test";
import {
  createSigner,
  decodeTransaction,
  deriveAddress,
  signTransaction,
  VerificationError,
  type Operation,
} from "../src/index.js";

const signer = createSigner(new Uint8Array(32).fill(1));
const [own, other] = [signer, createSigner(new Uint8Array(32).fill(2))].map(({ publicKey }) =>
  deriveAddress(publicKey),
) as [string, string];
const options = { genesisHash: "07".repeat(32), expiryMs: 5n, nonce: 6n };
const amount = { assetId: 3, amount: 2n ** 128n - 1n };
const credit = { to: other, ...amount };
const idempotencyKey = `${"ab".repeat(16)}:9`;

test("every account operation decodes to what was signed", async () => {
  const leg = { from: own, ...credit };
  const payments = [
    { type: "transfer", ...credit },
    { type: "mint", ...credit },
    { type: "burn", ...amount },
    { type: "settlement", legs: [leg, leg] },
  ];
  const details = [{}, { reference: "Zürich" }, { idempotencyKey }, { idempotencyKey, reference: "\uFEFFa" }];
  const operations = [
    ...payments.flatMap((payment) => details.map((detail) => ({ ...payment, ...detail }))),
    { type: "cancel", idempotencyKey, assetId: 3 },
    { type: "setSigners", threshold: 1, publicKeys: [signer.publicKey], assetId: 3 },
    { type: "freeze", holder: other, assetId: 3, isFrozen: true },
    { type: "pause", assetId: 3, isPaused: false },
    { type: "burnFrozen", proposalId: new Uint8Array(32).fill(4), holder: other, ...amount },
  ].flatMap((operation) => [operation, { ...operation, account: own }]) as Operation[];
  for (const operation of operations) {
    const transaction = await signTransaction(operation, [signer], options);
    const { digest, transactionId, ...fields } = decodeTransaction(transaction);
    assert.deepEqual(fields, { ...options, operation, account: own, publicKeys: [signer.publicKey] });
    assert.deepEqual(await signer.signDigest(digest), transaction.subarray(-64));
    assert.throws(() => decodeTransaction(transaction.subarray(0, -1)), VerificationError);
  }
  const approval = await signTransaction(
    { type: "approve", proposalId: new Uint8Array(32) },
    [signer],
    options,
  );
  assert.equal(decodeTransaction(approval).operation, undefined);
});

test("a co-signer derives the digest from the body that it has checked", async () => {
  const operation = { type: "transfer", account: other, ...credit } as const;
  const signDigest = (_: Uint8Array, body?: Uint8Array) => {
    const decoded = decodeTransaction(body!);
    assert.deepEqual(decoded.operation, operation);
    return signer.signDigest(decoded.digest);
  };
  assert.deepEqual(
    await signTransaction(operation, [{ ...signer, signDigest }], options),
    await signTransaction(operation, [signer], options),
  );
});
