import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import {
  readBallot,
  readCertifiedHeader,
  readHeader,
  readValidatorSet,
  verifyCertifiedHeader,
  type CertifiedHeader,
} from "../src/blocks.js";
import { bytesToHex, concatBytes, decodeExactly, encodeBytes, hexToBytes, Reader } from "../src/encoding.js";
import {
  computeTransactionId,
  createSigner,
  decodeTransaction,
  deriveAddress,
  deriveIdempotencyKey,
  parseAddress,
  parsePublicKey,
  signTransaction,
  VerificationError,
  verifyReceipt,
  type Operation,
} from "../src/index.js";
import { computeHash, encodeTypedKey, formatAddress, isValidSignature } from "../src/keys.js";
import { encodePayload, getFormatVersion, isPayment, type Action } from "../src/operations.js";
import { attachPaymentId, deriveRelease4Key, encodeRelease4Contents } from "../src/payment-id.js";
import { identifyPayment } from "../src/payment-status.js";
import { computeContentsDigest, computeRecordKey } from "../src/records.js";
import { computeBalanceKey, verifyStateProof } from "../src/state.js";

const readJson = (path: string) =>
  JSON.parse(readFileSync(new URL(`../../../../${path}`, import.meta.url), "utf8"));

function readVectors(name: string): any[] {
  const vectors = readJson(`protocol/testdata/vectors/${name}.json`);
  assert.ok(vectors.length > 0);
  return vectors;
}

function createVerifier(vector: { genesis: string; version: number; validators: string }) {
  const context = {
    genesisHash: hexToBytes(vector.genesis),
    version: vector.version,
    validatorSet: decodeExactly(hexToBytes(vector.validators), readValidatorSet),
  };
  return { verifyHeader: (certified: CertifiedHeader) => verifyCertifiedHeader(certified, context) };
}

function assertValidity(vector: { name: string; is_valid: boolean }, verifyVector: () => unknown): void {
  if (vector.is_valid) assert.doesNotThrow(verifyVector, vector.name);
  else assert.throws(verifyVector, VerificationError, vector.name);
}

const [sender, recipient] = readVectors("addresses");
const credit = { to: recipient.address, assetId: 7, amount: 2n ** 64n + 5n };

test("addresses", () => {
  for (const vector of readVectors("addresses")) {
    assert.equal(deriveAddress(createSigner(hexToBytes(vector.seed)).publicKey), vector.address);
    assert.equal(
      bytesToHex(computeBalanceKey(` ${vector.address.toUpperCase()}\n`, vector.asset)),
      vector.balance_key,
    );
    assert.throws(() => parseAddress(`${vector.address.slice(0, -8)}00000000`), /checksum/);
  }
});

test("a public key needs its checksum", () => {
  const digits = "5a8cf6c530cc54a52f4f55d69e4b1bca1be021e5f1d52562e26cfa6d90402795";
  assert.equal(bytesToHex(parsePublicKey(`nrvpub${digits}5e0703f7`)), digits);
  assert.throws(() => parsePublicKey(`nrvpub6${digits.slice(1)}5e0703f7`), /checksum/);
  assert.throws(() => parsePublicKey(digits), /nrvpub/);
});

test("keys of small order have no address and are not paid", async () => {
  for (const text of ["00".repeat(32), "01".padEnd(62, "0") + "80", "ee".padEnd(62, "f") + "7f"]) {
    assert.throws(() => deriveAddress(hexToBytes(text)), /prime order/);
    const to = formatAddress(computeHash("address", encodeTypedKey(hexToBytes(text))));
    const signers = [createSigner(hexToBytes(sender.seed))];
    await assert.rejects(
      signTransaction({ type: "transfer", ...credit, to }, signers, { genesisHash: text }),
      /anyone can spend/,
    );
  }
});

test("payment IDs", () => {
  for (const { text, key, error } of readJson("protocol/payment/testdata/ids.json")) {
    if (error) assert.throws(() => deriveIdempotencyKey(text), new RegExp(error), text);
    else assert.equal(deriveIdempotencyKey(text), key, text);
  }
  const to = formatAddress(new Uint8Array(32).with(0, 1));
  const payment = { type: "transfer", account: to, to, assetId: 7, amount: 1250n, reference: "May" } as const;
  assert.equal(
    attachPaymentId("rent", payment, []).release4.payment.idempotencyKey,
    "44841014eb1b7d10f0be8a658f06fde3:0",
  );
});

test("payment records", () => {
  for (const vector of readJson("protocol/payment/testdata/records.json")) {
    const format = Uint8Array.of(0, 6, vector.kind);
    const payload = concatBytes(parseAddress(vector.account), format, hexToBytes(vector.payload));
    const signers = concatBytes(Uint8Array.of(1), encodeTypedKey(hexToBytes(sender.public_key)));
    const { operation } = decodeTransaction(
      concatBytes(Uint8Array.of(0, 6, 10), new Uint8Array(48), signers, encodeBytes(payload)),
    );
    assert.ok(operation && isPayment(operation));
    const { paymentId, owner, idempotencyKey } = identifyPayment(operation.paymentId!, operation, []);
    assert.deepEqual(
      [
        bytesToHex(encodePayload(operation)),
        paymentId,
        owner,
        idempotencyKey,
        deriveRelease4Key(paymentId, encodeRelease4Contents(operation)),
        bytesToHex(computeContentsDigest(owner, paymentId, operation)),
        bytesToHex(computeRecordKey(owner, idempotencyKey)),
      ],
      ["payload", "payment_id", "owner", "key", "release_4_key", "digest", "record_state_key"].map(
        (field) => vector[field],
      ),
      vector.name,
    );
  }
});

test("each account operation of the chain of version 6 decodes to what encodes its bytes", async () => {
  const formats = new Set<string>();
  for (const { transactions = [], expected } of readJson("internal/ledger/rules/v6/vectors.json").blocks) {
    for (const encoded of expected.rejection ? [] : transactions) {
      const { operation, publicKeys, ...envelope } = decodeTransaction(hexToBytes(encoded));
      if (!operation) continue;
      const signers = publicKeys.map((publicKey) => ({ publicKey, signDigest: () => new Uint8Array() }));
      const body = bytesToHex(await signTransaction(operation, signers, envelope));
      assert.equal(body, encoded.slice(0, -128 * signers.length));
      formats.add(encoded.slice(0, 6));
    }
  }
  const kinds = ["01", "02", "03", "08", "09", "0a", "12", "14", "15", "16", "17", "18"];
  assert.deepEqual(
    [...formats].filter((format) => format.startsWith("0006")).sort(),
    kinds.map((kind) => `0006${kind}`),
  );
});

test("the governance actions of version 6 have the bytes of its chain", () => {
  const { blocks } = readJson("internal/ledger/rules/v6/vectors.json");
  const findProposal = (blockName: string, index: number): string =>
    blocks.find(({ name = "" }) => name.startsWith(blockName)).transactions[index];
  const regionProposal = findProposal("invalid regions", 2);
  const [publicKey] = decodeTransaction(hexToBytes(regionProposal)).publicKeys;
  const timeProposal = findProposal("the time is deleted", 0);
  const assertActions = (encoded: string, ...actions: Action[]) => {
    const operation: Operation = { type: "propose", actions };
    assert.equal(getFormatVersion(operation), 6);
    // The list's count is left out, because the proposal may have further actions.
    assert.ok(encoded.includes(bytesToHex(encodePayload(operation).subarray(4))));
  };
  assertActions(
    regionProposal,
    { type: "setRegion", publicKey: publicKey!, region: "east" },
    { type: "setPreferredRegions", regions: ["west"] },
  );
  assertActions(timeProposal, { type: "setActivationTime", version: 7, notBeforeMs: 0n });
});

test("signatures", () => {
  for (const { name, public_key, digest, signature, is_valid } of readVectors("signatures")) {
    assert.equal(
      isValidSignature(hexToBytes(public_key), hexToBytes(digest), hexToBytes(signature)),
      is_valid,
      name,
    );
  }
});

test("transactions", async () => {
  const vectors = readVectors("transactions");
  const hash = hexToBytes(vectors[0].genesis);
  const publicKey = hexToBytes(recipient.public_key);
  const operations: Record<string, Operation> = {
    transfer: { type: "transfer", ...credit },
    mint: { type: "mint", ...credit },
    burn: { type: "burn", assetId: credit.assetId, amount: credit.amount },
    signal: { type: "signal", counter: 3n, versions: [{ version: 2, rulesDigest: hash }] },
    propose: {
      type: "propose",
      actions: [
        { type: "addValidator", publicKey, power: 10n, operator: "bank" },
        { type: "removeValidator", publicKey },
        { type: "setPower", publicKey, power: 11n },
        { type: "rotateKey", oldKey: hexToBytes(sender.public_key), newKey: publicKey },
        { type: "addAsset", code: "EUR", scale: 2, issuer: sender.address },
        {
          type: "setParameters",
          networkName: "vectors",
          blockIntervalMs: 1000n,
          activationDelay: 604_800n,
          readinessNumerator: 5n,
          readinessDenominator: 6n,
          proposalLifetimeMs: 2_592_000_000n,
        },
      ],
    },
    approve: { type: "approve", proposalId: hash },
    withdraw: { type: "withdraw", proposalId: hash },
    "transfer with a reference": { type: "transfer", ...credit, reference: "Rechnung Zürich" },
    settlement: {
      type: "settlement",
      legs: [
        { from: sender.address, ...credit },
        { from: recipient.address, to: sender.address, assetId: 0, amount: 2n ** 128n - 1n },
      ],
    },
  };
  for (const vector of vectors) {
    const signers = vector.seeds.map((seed: string) => createSigner(hexToBytes(seed))).reverse();
    const options = {
      genesisHash: vector.genesis,
      expiryMs: BigInt(vector.expiry_ms),
      nonce: BigInt(vector.nonce),
    };
    const actual = await signTransaction(operations[vector.name]!, signers, options);
    assert.equal(bytesToHex(actual), vector.encoded, vector.name);
    assert.equal(computeTransactionId(actual), vector.id, vector.name);
  }
});

test("malformed operations are not signed", async () => {
  const leg = { from: recipient.address, ...credit };
  const cases: [Operation, RegExp][] = [
    [{ type: "transfer", ...credit, amount: 0n }, /amount is 0/],
    [{ type: "transfer", ...credit, amount: 2n ** 128n }, /amount is/],
    [{ type: "transfer", ...credit, amount: (2 ** 53) as never }, /safe integer/],
    [{ type: "transfer", ...credit, assetId: 0.5 }, /assetId is 0.5/],
    [{ type: "transfer", ...credit, reference: "ü".repeat(71) }, /reference is 142/],
    [{ type: "transfer", ...credit, reference: "\ud800" }, /surrogate/],
    [{ type: "settlement", legs: [leg] }, /leg count is 1/],
    [{ type: "settlement", legs: [leg, leg] }, /lacks the key/],
    [{ type: "transfer", ...credit, paymentId: "a  b" }, /single spaces/],
    [{ type: "transfer", ...credit, paymentId: "a", createdMs: 0n }, /createdMs is 0/],
    [{ type: "transfer", ...credit, paymentId: "a", messageDigest: new Uint8Array(32) }, /all zero/],
    [{ type: "transfer", ...credit, paymentId: "a", messageDigest: Uint8Array.of(1) }, /messageDigest/],
    [{ type: "transfer", ...credit, paymentId: "a", reference: "" }, /reference is 0/],
    [{ type: "transfer", ...credit, createdMs: 1n }, /exactly one of/],
    [
      { type: "transfer", ...credit, createdMs: 1n, idempotencyKey: `${"1".repeat(32)}:0` },
      /needs a paymentId/,
    ],
    [{ type: "migrate", assetId: 0, isPartial: true, paidSeries: [] }, /series count is 0/],
  ];
  const signers = [createSigner(hexToBytes(sender.seed))];
  for (const [operation, expected] of cases) {
    await assert.rejects(signTransaction(operation, signers, { genesisHash: "00".repeat(32) }), expected);
  }
});

test("votes", async () => {
  for (const vector of readVectors("votes")) {
    const reader = new Reader(hexToBytes(vector.encoded));
    const ballot = readBallot(reader);
    const digest = computeHash("vote", hexToBytes(vector.genesis), ballot.encoding);
    assert.equal(ballot.height, BigInt(vector.ballot.height));
    assert.equal(bytesToHex(digest), vector.digest);
    assert.equal(reader.readNumber(16), vector.validator_index);
    assert.deepEqual(await createSigner(hexToBytes(vector.seed)).signDigest(digest), reader.readFixed(64));
  }
});

test("certificates", () => {
  for (const vector of readVectors("certificates")) {
    assertValidity(vector, () =>
      createVerifier(vector).verifyHeader(decodeExactly(hexToBytes(vector.encoded), readCertifiedHeader)),
    );
  }
});

test("receipts", () => {
  for (const vector of readVectors("receipts")) {
    assertValidity(vector, () =>
      verifyReceipt(hexToBytes(vector.encoded), vector.encoded.slice(0, 80), createVerifier(vector)),
    );
  }
});

test("a receipt with any altered, missing or extra byte is rejected", () => {
  const vector = readVectors("receipts").findLast(({ is_valid }) => is_valid);
  const original = hexToBytes(vector.encoded);
  const variants = [...original].flatMap((byte, index) => [
    original.with(index, byte ^ 1),
    original.slice(0, index),
  ]);
  for (const variant of [...variants, concatBytes(original, Uint8Array.of(0))]) {
    assert.throws(
      () => verifyReceipt(variant, vector.encoded.slice(0, 80), createVerifier(vector)),
      VerificationError,
    );
  }
});

test("state proofs", () => {
  for (const { name, root, proofs } of readVectors("state_proofs")) {
    for (const { key, value, encoded } of proofs) {
      const actual = verifyStateProof(hexToBytes(encoded), hexToBytes(key), hexToBytes(root));
      assert.equal(actual ? bytesToHex(actual) : null, value, name);
      assert.throws(
        () => verifyStateProof(hexToBytes(encoded), hexToBytes(key), new Uint8Array(32)),
        VerificationError,
      );
    }
  }
});

test("block hashes and transaction IDs of the chains", () => {
  for (const version of [1, 2, 3, 4, 5, 6]) {
    for (const { transactions, expected } of readJson(`internal/ledger/rules/v${version}/vectors.json`)
      .blocks) {
      if (expected.rejection) continue;
      const header = decodeExactly(hexToBytes(expected.header), readHeader);
      assert.equal(bytesToHex(header.hash), expected.block_hash);
      assert.equal(bytesToHex(header.stateRoot), expected.state_root);
      for (let index = 0; index < header.transactionCount; index++) {
        assert.equal(
          computeTransactionId(hexToBytes(transactions[index])),
          expected.results[index].slice(0, 80),
        );
      }
    }
  }
});
