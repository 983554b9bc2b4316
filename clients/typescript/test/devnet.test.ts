// Runs the client against four validator processes, which stay at protocol version 5. `make build` builds their binary.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import { Ancestry, type TrustedBlock } from "../src/ancestry.js";
import { NodeConnection } from "../src/api.js";
import { readCertifiedHeader } from "../src/blocks.js";
import { bytesToHex, decodeExactly } from "../src/encoding.js";
import {
  ApiError,
  Client,
  computeProposalId,
  createSigner,
  deriveAddress,
  generateSeries,
  InconclusiveRefusalError,
  OutcomeUnknownError,
  PaidByRelease4TooError,
  parseKeyFile,
  PaymentConflictError,
  PaymentConsumedError,
  RefusalError,
  signTransaction,
  VerificationError,
  type ClientOptions,
  type Operation,
  type Payment,
  type Signer,
} from "../src/index.js";
import { formatAddress, parseAddress } from "../src/keys.js";
import { attachPaymentId } from "../src/payment-id.js";
import { BINARY_PATH, OPENING_BALANCE, startFollower, startNetwork, startProxy } from "./harness.js";

const FIRST_SUBMISSION = { isFirstSubmission: true };

test("devnet", { timeout: 300_000 }, async (context) => {
  const network = await startNetwork(context, { initialVersion: 1, maxVersion: 5 });
  const genesisHash = network.genesis_hash;
  const urls = network.validators.map(({ endpoint }) => endpoint) as [string, string, ...string[]];
  const createClient = (urls: string[], options?: Partial<ClientOptions>) =>
    new Client({ genesisHash, endpoints: urls.map((url) => ({ url })), ...options });
  const client = createClient(urls);
  const loadSigner = (path: string) => parseKeyFile(readFileSync(path, "utf8"));
  const [issuer, payee] = network.accounts.map(({ key_path }) => loadSigner(key_path)) as [Signer, Signer];
  const issuerAddress = deriveAddress(issuer.publicKey);
  const payeeAddress = deriveAddress(payee.publicKey);
  const transfer = { type: "transfer", to: payeeAddress, assetId: 0, amount: 5n } as const;
  const signTransfer = (expiryMs?: bigint) => signTransaction(transfer, [issuer], { genesisHash, expiryMs });
  const getPayeeBalance = async (reader = client) => (await reader.getBalance(payeeAddress, 0)).amount;

  /** Submits the operation, again while its format is not active, and requires success. */
  async function settleOperation(operation: Operation, ...signers: Signer[]) {
    const transaction = await signTransaction(operation, signers, { genesisHash });
    for (;;) {
      const [outcome] = await client.submitBatch([transaction], FIRST_SUBMISSION);
      if (!(outcome instanceof Error)) {
        assert.equal(outcome?.code, "succeeded");
        return outcome;
      }
      if (!(outcome instanceof InconclusiveRefusalError && outcome.refusalCode === "feature_not_active"))
        throw outcome;
      await sleep(100);
    }
  }

  await context.test("a repeated submission pays once", async () => {
    const transaction = await signTransfer();
    const receipt = await client.submitTransaction(transaction);
    assert.equal((await createClient([urls[1]]).submitTransaction(transaction)).height, receipt.height);
    assert.equal(await getPayeeBalance(), OPENING_BALANCE + 5n);
  });

  await context.test("every payment format settles, across two activations", async () => {
    await settleOperation({ ...transfer, type: "mint" }, issuer);
    await settleOperation({ type: "burn", assetId: 0, amount: 1n }, issuer);
    await settleOperation({ ...transfer, reference: "Rechnung Zürich" }, issuer);
    const legs = [
      { ...transfer, from: issuerAddress },
      { from: payeeAddress, to: issuerAddress, assetId: 0, amount: 2n },
    ];
    await settleOperation({ type: "settlement", legs }, payee, issuer);
    assert.equal(await getPayeeBalance(), OPENING_BALANCE + 18n);
  });

  await context.test("a trusted block admits only its ancestors", async () => {
    const transaction = await signTransaction({ ...transfer, to: issuerAddress }, [issuer], { genesisHash });
    const receipt = await client.submitTransaction(transaction);
    const node = new NodeConnection(urls[0], undefined, AbortSignal.timeout(60_000));
    const [first, , last] = (await node.fetchHeaders(receipt.height, receipt.height + 2n)).map(
      (encoded) => decodeExactly(encoded, readCertifiedHeader).header,
    );
    assert(first && last);
    const trustedBlock = { height: last.height, hash: bytesToHex(last.hash), commonHeight: 0n };
    assert.equal(
      (await createClient(urls, { trustedBlock }).submitTransaction(transaction)).height,
      receipt.height,
    );
    const otherBlock = { ...trustedBlock, height: receipt.height };
    await assert.rejects(
      createClient(urls, { trustedBlock: otherBlock, timeoutMs: 2_000 }).submitTransaction(transaction),
      (error) => inspect(error, { depth: null }).includes("abandoned chain"),
    );

    const readLaterBalance = (trustedBlock: TrustedBlock) =>
      createClient(urls, { trustedBlock }).getBalance(payeeAddress, 0, last.height + 1n);
    await readLaterBalance(trustedBlock);
    await assert.rejects(readLaterBalance(otherBlock), /abandoned chain/);

    const ancestry = new Ancestry(trustedBlock);
    assert.throws(() => ancestry.checkHeader(first), /are missing/);
    await ancestry.fetchHeaders(node, first.height);
    ancestry.checkHeader(first);
    assert.throws(() => ancestry.checkHeader({ ...first, hash: last.hash }), /abandoned chain/);
    await assert.rejects(
      new Ancestry(otherBlock).fetchHeaders(node, 1n),
      /does not lead to the trusted block/,
    );
  });

  await context.test("a batch returns receipts, failures and refusals in order", async () => {
    const unfundedSigner = createSigner(new Uint8Array(32));
    const outcomes = await client.submitBatch(
      await Promise.all([
        signTransfer(),
        signTransaction({ ...transfer, amount: 2n ** 100n }, [issuer], { genesisHash }),
        signTransaction(transfer, [issuer], { genesisHash, expiryMs: BigInt(Date.now() - 10_000) }),
      ]),
    );
    assert.deepEqual(
      outcomes.map((outcome) => ("code" in outcome ? outcome.code : outcome)),
      ["succeeded", "insufficient_funds", "expired"],
    );
    assert.equal((await client.getBalance(deriveAddress(unfundedSigner.publicKey), 0)).amount, 0n);
  });

  await context.test("the issuer burns a frozen balance that governance names", async () => {
    const [proposer, ...others] = network.validators.map(({ home }) => loadSigner(join(home, "node.key")));
    const holder = deriveAddress(createSigner(new Uint8Array(32).fill(77)).publicKey);
    const frozen = { holder, assetId: 0, amount: 5n };
    await settleOperation({ type: "mint", to: holder, assetId: 0, amount: 7n }, issuer);
    await settleOperation({ type: "freeze", holder, assetId: 0, isFrozen: true }, issuer);
    const { transactionId } = await settleOperation(
      { type: "propose", actions: [{ type: "authorizeBurn", ...frozen }] },
      proposer!,
    );
    const proposalId = computeProposalId(transactionId);
    await Promise.all(others.map((signer) => settleOperation({ type: "approve", proposalId }, signer)));
    await settleOperation({ type: "burnFrozen", account: issuerAddress, proposalId, ...frozen }, issuer);
    assert.equal((await client.getBalance(holder, 0)).amount, 2n);
  });

  await context.test("a new client follows a change of the validator set", async () => {
    const [proposer, ...others] = network.validators.map(({ home }) =>
      loadSigner(join(home, "node.key")),
    ) as [Signer, Signer, Signer];
    const actions = [
      { type: "setPower", publicKey: others[0].publicKey, power: 2n } as const,
      { type: "setIssuer", assetId: 0, issuer: deriveAddress(issuer.publicKey) } as const,
    ];
    const proposalId = computeProposalId(
      (await settleOperation({ type: "propose", actions }, proposer)).transactionId,
    );
    await settleOperation({ type: "approve", proposalId }, others[0]);
    const { height } = await settleOperation({ type: "approve", proposalId }, others[1]);
    assert.equal(
      (await createClient(urls).getBalance(payeeAddress, 0, height + 2n)).amount,
      await getPayeeBalance(),
    );
  });

  await context.test("another network, omitted transitions and old state are rejected", async (context) => {
    await assert.rejects(
      getPayeeBalance(createClient(urls, { genesisHash: "11".repeat(32) })),
      /genesis hash is/,
    );
    await assert.rejects(getPayeeBalance(createClient(urls, { maxStateAgeMs: -60_000 })), /maxStateAgeMs/);
    const proxy = await startProxy(context, urls[0], "GetTransitions", (body) => body.checkpoints.pop());
    await assert.rejects(getPayeeBalance(createClient([proxy])), VerificationError);
  });

  await context.test("an altered result is never returned", async (context) => {
    const proxy = await startProxy(context, urls[0], "SubmitBatch", (body) => {
      for (const receipt of body.outcomes.blocks[0]?.receipts ?? []) {
        receipt.result = Buffer.from(receipt.result, "base64").fill(1, 40, 41).toString("base64");
      }
    });
    const transaction = await signTransfer();
    await assert.rejects(createClient([proxy]).submitTransaction(transaction), OutcomeUnknownError);
    assert.equal((await createClient([proxy, urls[1]]).submitTransaction(transaction)).code, "succeeded");
  });

  await context.test("a refusal is not final while another copy is unanswered", async (context) => {
    const silentProxy = await startProxy(context, urls[0], "SubmitBatch", () => new Promise(() => {}));
    const refusingProxy = await startProxy(context, urls[0], "SubmitBatch", (body) => {
      const refusal = { code: "unknown_sender", node_height: "1000000" };
      body.outcomes = { refusals: [refusal, refusal] };
    });
    await assert.rejects(
      createClient([refusingProxy], { attemptTimeoutMs: 60_000 }).submitTransaction(
        await signTransfer(),
        FIRST_SUBMISSION,
      ),
      InconclusiveRefusalError,
    );
    const failoverClient = createClient([silentProxy, refusingProxy, urls[1]]);
    await getPayeeBalance(failoverClient);
    assert.equal((await failoverClient.submitTransaction(await signTransfer())).code, "succeeded");
  });

  await context.test("expiry needs a header and the blocks of the validity window", async (context) => {
    const proxy = await startProxy(
      context,
      urls[0],
      "SubmitBatch",
      (body) => delete body.outcomes.expiry_proof,
    );
    const transaction = await signTransfer(BigInt(Date.now() - 10_000));
    await assert.rejects(createClient([proxy]).submitTransaction(transaction), OutcomeUnknownError);
    await assert.rejects(createClient([urls[0]]).submitTransaction(transaction), { code: "expired" });
    context.mock.method(NodeConnection.prototype, "fetchBlocks", () =>
      Promise.reject(new ApiError("not_found", "pruned")),
    );
    await assert.rejects(client.submitTransaction(transaction), { refusalCode: "expired" });
  });

  await context.test("a false expiry of every node is not believed", async (context) => {
    const expiryMs = BigInt(Date.now() + 8_000);
    const paid = await signTransfer(expiryMs);
    const { height } = await client.submitTransaction(paid);
    while ((await client.getBalance(payeeAddress, 0)).timeMs <= expiryMs) await sleep(100);
    const transactions = [Buffer.from(await signTransfer(expiryMs)).toString("base64")];
    const { callMethod } = NodeConnection.prototype;
    context.mock.method(
      NodeConnection.prototype,
      "callMethod",
      function (this: NodeConnection, method: any, request: object) {
        return callMethod.call(
          this,
          method,
          method === "SubmitBatch" ? { ...request, transactions } : request,
        );
      },
    );
    assert.equal((await client.submitTransaction(paid)).height, height);
  });

  await context.test("invalid bytes are refused with proof", async () => {
    const damaged = await signTransfer();
    damaged[damaged.length - 40]! ^= 1;
    const foreign = await signTransaction(transfer, [issuer], { genesisHash: "11".repeat(32) });
    const outcomes = await client.submitBatch([damaged, foreign, (await signTransfer()).subarray(0, -1)]);
    assert.deepEqual(
      outcomes.map((outcome) => outcome instanceof RefusalError && outcome.code),
      ["invalid_signature", "wrong_network", "malformed"],
    );
  });

  await context.test("each keyed format pays once, and a cancel is final", async () => {
    const series = generateSeries();
    const keys = Array.from({ length: 300 }, (_, index) => `${series}:${index}`);
    const legs = [
      { ...transfer, from: issuerAddress },
      { ...transfer, from: issuerAddress },
    ];
    const payments = [
      transfer,
      { ...transfer, type: "mint" },
      { type: "burn", assetId: 0, amount: 1n },
      { type: "settlement", legs },
    ] as const;
    const balance = await getPayeeBalance();
    for (const [index, payment] of payments.entries()) {
      const keyed = { ...payment, idempotencyKey: keys[index] };
      await settleOperation(keyed, issuer);
      await settleOperation({ ...payment, reference: "without a key" }, issuer);
      const copy = await client.signTransaction({ ...keyed, reference: "copy" }, [issuer]);
      assert.equal((await client.submitTransaction(copy)).code, "key_consumed");
    }
    assert.equal(await client.cancelKey({ idempotencyKey: keys[0]!, assetId: 0 }, [issuer]), "consumed");
    assert.equal(await client.cancelKey({ idempotencyKey: keys[299]!, assetId: 0 }, [issuer]), "canceled");
    assert.deepEqual(
      (await client.getKeyStatuses(issuerAddress, keys)).map(({ status }) => status),
      [...Array(4).fill("consumed"), ...Array(295).fill("open"), "canceled"],
    );
    for (const expected of ["succeeded", "key_consumed"]) {
      const { isPaid, receipt } = await client.payOnce("rent", transfer, [issuer]);
      assert.deepEqual([isPaid, receipt.code], [true, expected]);
    }
    assert.equal(await getPayeeBalance(), balance + 45n);
  });

  await context.test("a payment ID is paid once, whatever its contents", async (context) => {
    const balance = await getPayeeBalance();
    const ids = ["inv-1", "inv-2", "inv-3", "inv-4", "inv-5"];
    const originals = await Promise.all(ids.map((id) => client.payOnce(id, transfer, [issuer])));
    const copies = await Promise.all(ids.map((id) => client.payOnce(id.toUpperCase(), transfer, [issuer])));
    assert.deepEqual(
      copies.map((copy) => copy.paidReceipt?.transactionId),
      originals.map(({ receipt }) => receipt.transactionId),
    );
    for (const change of [{ amount: 6n }, { reference: "May" }, { type: "mint" }] as const)
      await assert.rejects(
        client.payOnce("inv-1", { ...transfer, ...change }, [issuer]),
        PaymentConflictError,
      );

    const payAsRelease4 = (id: string, amount: bigint) => {
      const { idempotencyKey } = attachPaymentId(id, transfer, [issuer]).release4.payment;
      return settleOperation({ ...transfer, amount, idempotencyKey }, issuer);
    };
    await Promise.all([payAsRelease4("old-1", 5n), payAsRelease4("old-2", 1n)]);
    const { isPaid, receipt } = await client.payOnce("old-1", transfer, [issuer]);
    assert.deepEqual([isPaid, receipt.code], [true, "key_consumed"]);
    await assert.rejects(client.payOnce("old-2", transfer, [issuer]), PaymentConflictError);
    const { idempotencyKey } = attachPaymentId("old-3", transfer, [issuer]).release4.payment;
    await client.cancelKey({ idempotencyKey, assetId: 0 }, [issuer]);
    await client.cancelPayment("old-3", transfer, [issuer]);
    assert.equal((await client.payOnce("OLD-3", transfer, [issuer])).status, "canceled");

    const [low, high] = issuerAddress < payeeAddress ? [issuer, payee] : [payee, issuer];
    const legs = [high, low].map(({ publicKey }) => ({ ...transfer, from: deriveAddress(publicKey) }));
    const trade = { type: "settlement", legs } as const;
    assert.ok((await client.payOnce("trade-1", { ...trade, account: legs[0]!.from }, [high, low])).isPaid);
    assert.ok((await client.payOnce("trade-1", { ...trade, legs: legs.toReversed() }, [high, low])).isPaid);
    await assert.rejects(client.cancelPayment("trade-2", trade, [high]), /unknown_sender/);
    assert.equal((await client.cancelPayment("trade-2", trade, [low])).status, "canceled");
    assert.equal((await client.payOnce("trade-2", trade, [high, low])).status, "canceled");
    assert.equal(await getPayeeBalance(), balance + 36n);

    let blockError = new ApiError("not_found", "pruned");
    context.mock.method(NodeConnection.prototype, "fetchBlocks", () => Promise.reject(blockError));
    await assert.rejects(client.payOnce("inv-1", transfer, [issuer]), PaymentConsumedError);
    blockError = new ApiError("unauthenticated", "token is revoked");
    await assert.rejects(client.payOnce("inv-1", transfer, [issuer]), OutcomeUnknownError);
  });

  await context.test("release 4 cannot repeat a payment ID", async () => {
    const member = createSigner(randomBytes(32));
    const sharedKey = createSigner(randomBytes(32));
    const shared = deriveAddress(sharedKey.publicKey);
    await settleOperation({ ...transfer, to: shared, amount: 100n }, issuer);
    await settleOperation(
      { type: "setSigners", threshold: 1, publicKeys: [member.publicKey], assetId: 0 },
      sharedKey,
    );
    const createLegs = (from: string) => [from, issuerAddress].map((from) => ({ ...transfer, from }));
    const cases: [Payment, Signer[]][] = [
      [transfer, [issuer]],
      [{ type: "settlement", legs: createLegs(payeeAddress) }, [issuer, payee]],
      [{ type: "settlement", legs: createLegs(shared), account: shared }, [issuer, member]],
    ];
    const unfunded = { ...transfer, amount: 1n << 100n };
    assert.equal((await client.payOnce("unfunded", unfunded, [issuer])).status, "open");
    const { idempotencyKey } = attachPaymentId("unfunded", unfunded, [issuer]).release4.payment;
    assert.equal((await client.getKeyStatus(issuerAddress, idempotencyKey)).status, "open");
    for (const [index, [payment, signers]] of cases.entries()) {
      const paymentId = `repeated-${index}`;
      assert.ok((await client.payOnce(paymentId, payment, signers)).isPaid);
      const { release4 } = attachPaymentId(paymentId, payment, signers);
      const copy = await client.signTransaction(release4.payment, signers);
      assert.equal((await client.submitTransaction(copy)).code, "key_canceled");
      assert.ok((await client.payOnce(paymentId, payment, signers)).isPaid);
    }
  });

  await context.test("a repetition closes the old key that an earlier build left open", async () => {
    const getKeys = (paymentId: string) => attachPaymentId(paymentId, transfer, [issuer]);
    const { idempotencyKey } = getKeys("canceled-earlier").current.payment;
    await client.cancelKey({ idempotencyKey, assetId: 0 }, [issuer]);
    assert.equal((await client.payOnce("canceled-earlier", transfer, [issuer])).status, "canceled");
    await settleOperation({ ...getKeys("paid-earlier").current.payment, reference: "May" }, issuer);
    await assert.rejects(client.payOnce("paid-earlier", transfer, [issuer]), PaymentConflictError);
    for (const paymentId of ["canceled-earlier", "paid-earlier"]) {
      const oldKey = getKeys(paymentId).release4.payment.idempotencyKey;
      assert.equal((await client.getKeyStatus(issuerAddress, oldKey)).status, "canceled");
    }
  });

  await context.test("an ID of release 4 is not paid again with other contents", async () => {
    const legs = [payeeAddress, issuerAddress].map((from) => ({ ...transfer, from }));
    const cases: [Payment, Signer[]][] = [
      [transfer, [issuer]],
      [{ ...transfer, type: "mint" }, [issuer]],
      [{ type: "settlement", legs }, [payee, issuer]],
    ];
    for (const [payment, signers] of cases) {
      const paymentId = `corrected-${payment.type}`;
      await settleOperation(attachPaymentId(paymentId, payment, signers).release4.payment, ...signers);
      await assert.rejects(
        client.payOnce(paymentId, { ...payment, reference: "May" }, signers),
        PaymentConflictError,
      );
    }
    const reordered = { type: "settlement", legs: legs.toReversed() } as const;
    const { isPaid, receipt } = await createClient(urls).payOnce("corrected-settlement", reordered, [
      payee,
      issuer,
    ]);
    assert.deepEqual([isPaid, receipt.code], [true, "key_consumed"]);
  });

  await context.test("an ID that release 4 paid never reads as canceled", async () => {
    await settleOperation(attachPaymentId("respelled", transfer, [issuer]).release4.payment, issuer);
    assert.equal((await client.payOnce("RESPELLED", transfer, [issuer])).status, "paid");
    const { idempotencyKey } = attachPaymentId("RESPELLED", transfer, [issuer]).release4.payment;
    assert.equal((await client.getKeyStatus(issuerAddress, idempotencyKey)).status, "open");
    await client.cancelKey({ idempotencyKey, assetId: 0 }, [issuer]);
    assert.equal((await client.payOnce("RESPELLED", transfer, [issuer])).status, "paid");
  });

  await context.test("a counterparty's own ID of release 4 is no conflict", async () => {
    const legs = [payeeAddress, issuerAddress].map((from) => ({ ...transfer, from }));
    const swap = { type: "settlement", legs } as const;
    const counterparty =
      attachPaymentId("shared", swap, [payee]).current.account === payeeAddress ? issuer : payee;
    await settleOperation(attachPaymentId("shared", transfer, [counterparty]).release4.payment, counterparty);
    assert.equal((await client.payOnce("shared", swap, [payee, issuer])).receipt.code, "succeeded");
    const leg = { ...transfer, from: deriveAddress(counterparty.publicKey) };
    const { release4 } = attachPaymentId("extended", { type: "settlement", legs: [leg, leg] }, [
      counterparty,
    ]);
    await settleOperation(release4.payment, counterparty);
    await assert.rejects(client.payOnce("extended", swap, [payee, issuer]), PaymentConflictError);
  });

  await context.test("a correction without release 4's first payer is not paid", async () => {
    const legs = [payeeAddress, issuerAddress].map((from) => ({ ...transfer, from }));
    const { release4 } = attachPaymentId("replaced", { type: "settlement", legs }, [payee, issuer]);
    await settleOperation(release4.payment, payee, issuer);
    await assert.rejects(
      client.payOnce("replaced", { type: "settlement", legs: [legs[1]!, legs[1]!] }, [issuer]),
      /release 4 has paid/,
    );
  });

  await context.test("a transfer of an asset that the payer never held is canceled", async () => {
    const payer = createSigner(randomBytes(32));
    await settleOperation({ ...transfer, to: deriveAddress(payer.publicKey) }, issuer);
    const { status } = await client.cancelPayment("unheld", { ...transfer, assetId: 1 }, [payer]);
    assert.equal(status, "canceled");
  });

  await context.test("the owner's cancel reports a payment with another payer's key", async () => {
    const legs = [payeeAddress, issuerAddress].map((from) => ({ ...transfer, from }));
    const { account } = attachPaymentId("foreign", { type: "settlement", legs }, []).current;
    const swap = { type: "settlement", legs: account === payeeAddress ? legs.toReversed() : legs } as const;
    const paid = await settleOperation(attachPaymentId("foreign", swap, []).release4.payment, payee, issuer);
    const owner = account === payeeAddress ? payee : issuer;
    const { status, receipt, paidReceipt } = await client.cancelPayment("foreign", swap, [owner]);
    assert.deepEqual([status, receipt, paidReceipt?.transactionId], ["paid", undefined, paid.transactionId]);
  });

  await context.test("a simultaneous payment of release 4 is reported", async () => {
    const signDigest = async (digest: Uint8Array) => {
      await settleOperation(attachPaymentId("raced", transfer, [issuer]).release4.payment, issuer);
      return issuer.signDigest(digest);
    };
    const { release4KeyError } = await client.payOnce("raced", transfer, [
      { publicKey: issuer.publicKey, signDigest },
    ]);
    assert.ok(release4KeyError instanceof PaidByRelease4TooError);
  });

  await context.test("a paid transaction is never reported as refused", async (context) => {
    const transaction = await signTransfer();
    await client.submitTransaction(transaction);
    for (const code of [
      "unavailable",
      "overloaded",
      "unknown",
      "pruned",
      "unknown_sender",
      "unknown_asset",
      "feature_not_active",
      "expiry_too_far",
      "malformed",
      "oversized",
      "invalid_signature",
      "wrong_network",
    ]) {
      const proxy = await startProxy(context, urls[0], "SubmitBatch", (body) => {
        body.outcomes = { refusals: [{ code, node_height: "1000000" }] };
      });
      await assert.rejects(
        createClient([proxy], { timeoutMs: 500 }).submitTransaction(transaction),
        OutcomeUnknownError,
      );
    }
  });

  await context.test("a resubmission of an inactive format ends as expired", async () => {
    const transaction = await signTransfer(BigInt(Date.now() - 10_000));
    transaction[1] = 99; // the low byte of the format's version
    await assert.rejects(client.submitTransaction(transaction), { code: "expired" });
  });

  await context.test("a refusal after a lost response is returned before the expiry", async (context) => {
    const silentProxy = await startProxy(context, urls[0], "SubmitBatch", () => new Promise(() => {}));
    const unauthorized = await client.signTransaction({ ...transfer, type: "mint" }, [payee]);
    await assert.rejects(
      createClient([silentProxy, urls[1]]).submitTransaction(unauthorized, FIRST_SUBMISSION),
      {
        refusalCode: "unknown_sender",
      },
    );
  });

  await context.test(
    "an account pays with the threshold of its new signers, unless it is restricted",
    async () => {
      const [original, ...members] = [21, 22, 23, 24].map((fill) =>
        createSigner(new Uint8Array(32).fill(fill)),
      );
      const account = deriveAddress(original!.publicKey);
      const commitOperation = async (operation: Operation, signers: Signer[]) =>
        (await client.submitTransaction(await client.signTransaction(operation, signers), FIRST_SUBMISSION))
          .code;
      assert.equal(await commitOperation({ ...transfer, to: account }, [issuer]), "succeeded");
      const publicKeys = members.map((member) => member.publicKey);
      assert.equal(
        await commitOperation({ type: "setSigners", publicKeys, threshold: 2, assetId: 0 }, [original!]),
        "succeeded",
      );
      // A receipt can precede the state that admission uses. A read waits for that state.
      await client.getBalance(account, 0);
      await assert.rejects(commitOperation(transfer, [original!]), { refusalCode: "unknown_sender" });
      for (const [restriction, expected] of [
        [{ type: "freeze", holder: account, assetId: 0, isFrozen: true }, "frozen"],
        [{ type: "pause", assetId: 0, isPaused: true }, "paused"],
        [{ type: "pause", assetId: 0, isPaused: false }, "frozen"],
      ] as const) {
        await commitOperation(restriction, [issuer]);
        assert.equal(await commitOperation({ ...transfer, account }, members), expected);
      }
      assert.equal((await client.getBalance(account, 0)).amount, transfer.amount);
      await commitOperation({ type: "freeze", holder: account, assetId: 0, isFrozen: false }, [issuer]);
      assert.ok((await client.payOnce("fee", { ...transfer, account }, members.slice(1))).isPaid);
    },
  );

  await context.test("a refusal after a lost response needs a proof", async (context) => {
    const silentProxy = await startProxy(context, urls[0], "SubmitBatch", () => new Promise(() => {}));
    const codes = [
      "unknown_sender",
      "unknown_asset",
      "unknown_sender",
      "unknown_asset",
      "feature_not_active",
      "unknown_sender",
    ];
    const refusingProxy = await startProxy(context, urls[1], "SubmitBatch", (body) => {
      // The first two are true, and are not sent again once they are proven.
      const count = (body.outcomes.refusals?.length ?? 0) + 4;
      body.outcomes = {
        refusals: codes
          .slice(-count)
          .map((code, index) => ({ code, entry_index: index, node_height: "1000000" })),
      };
    });
    const transactions = await Promise.all([
      client.signTransaction(transfer, [createSigner(new Uint8Array(32).fill(9))]),
      client.signTransaction({ ...transfer, assetId: 99 }, [issuer]),
      signTransfer(),
      signTransfer(),
      signTransfer(),
      client.signTransaction({ ...transfer, type: "mint" }, [issuer]),
    ]);
    const outcomes = await createClient([silentProxy, refusingProxy], { timeoutMs: 15_000 }).submitBatch(
      transactions,
      FIRST_SUBMISSION,
    );
    assert.deepEqual(
      outcomes.map((outcome) => ("refusalCode" in outcome ? outcome.refusalCode : (outcome as Error).name)),
      [...codes.slice(0, 2), ...Array(4).fill("OutcomeUnknownError")],
    );
  });

  await context.test("a wrong local clock affects neither payments nor balances", async (context) => {
    for (const offsetMs of [-600_000, 600_000]) {
      context.mock.method(Date, "now", () => new Date().getTime() + offsetMs);
      const skewed = createClient(urls);
      assert.equal(
        (await skewed.submitTransaction(await skewed.signTransaction(transfer, [issuer]))).code,
        "succeeded",
      );
      assert.ok((await getPayeeBalance(skewed)) > OPENING_BALANCE);
      context.mock.restoreAll();
    }
  });

  await context.test("a header from before a halt does not set the clock", async (context) => {
    let oldProof: unknown;
    let replayCount = 0;
    const proxy = await startProxy(context, urls[0], "GetState", (body) => {
      if (oldProof && replayCount++ === 0) body.proof = oldProof;
      oldProof ??= body.proof;
    });
    const oldTimeMs = await createClient([proxy]).estimateBlockTimeMs();
    while ((await createClient([urls[0]]).estimateBlockTimeMs()) < oldTimeMs + 1000n) await sleep(100);
    context.mock.method(Date, "now", () => new Date().getTime() + 600_000);
    assert.ok((await createClient([proxy]).estimateBlockTimeMs()) > oldTimeMs + 500n);
  });

  await context.test("an outbox looks up, lists and exports its payments", async (context) => {
    const address = deriveAddress(createSigner(new Uint8Array(32).fill(201)).publicKey);
    const transactions = await Promise.all(
      [1n, 2n ** 100n, 3n].map((amount, index) =>
        client.signTransaction({ ...transfer, to: address, amount, reference: `INV-${index}` }, [issuer]),
      ),
    );
    for (const transaction of transactions) await client.submitTransaction(transaction);
    const first = await client.getStatement({ address: address.toUpperCase(), pageSize: 2 });
    const second = await client.getStatement({ address, from: first.next });
    const entries = [...first.entries, ...second.entries];
    assert.deepEqual([first.hasMore, second.hasMore], [true, false]);
    assert.deepEqual(
      entries.map(({ movedLegs }) => movedLegs[0]?.amount),
      [1n, undefined, 3n],
    );
    assert.deepEqual((await client.getStatement({ address, reference: "INV-2" })).entries, second.entries);
    const proxy = await startProxy(context, urls[1], "GetStatement", (body) =>
      body.blocks.push(body.blocks[0]),
    );
    await assert.rejects(createClient([proxy]).getStatement({ address }), /repeated/);
    await assert.rejects(createClient([urls[0]]).getStatement({ address }), /not_indexed/);

    const { transactionId, height } = entries[0]!.receipt;
    assert.equal((await createClient([urls[0]]).waitForReceipt(transactionId)).height, height);
    await assert.rejects(client.waitForReceipt("00".repeat(40)), OutcomeUnknownError);

    const path = join(network.validators[0]!.home, "outbox.receipts");
    writeFileSync(path, await createClient(urls).exportReceipts([entries[0]!, entries[2]!]));
    const output = execFileSync(BINARY_PATH, ["receipt", "verify", "--genesis", genesisHash, path]);
    assert.match(output.toString(), /INV-0.*INV-2/s);
  });

  await context.test("a reconciliation detects omitted entries", async (context) => {
    const opening = await client.getBalance(payeeAddress, 0);
    for (const [signer, to, amount] of [
      [issuer, payeeAddress, 5n],
      [payee, issuerAddress, 5n],
      [issuer, payeeAddress, 7n],
    ] as const)
      await client.submitTransaction(
        await client.signTransaction({ ...transfer, to, amount, reference: `${amount}` }, [signer]),
      );
    const query = {
      address: payeeAddress,
      assetId: 0,
      opening,
      closing: await client.getBalance(payeeAddress, 0),
    };
    const startOmittingNode = (reference: string) =>
      startProxy(context, urls[1], "GetStatement", (body) => {
        for (const block of body.blocks)
          block.entries = block.entries.filter((entry: any) => entry.reference !== reference);
      });
    const { entries, statementCount } = await client.reconcileStatement(query);
    assert.deepEqual([entries.length, statementCount], [3, 1]);
    await assert.rejects(
      createClient([await startOmittingNode("7")]).reconcileStatement(query),
      /incomplete/,
    );
    await assert.rejects(
      createClient([await startOmittingNode("5"), urls[1]]).reconcileStatement(query),
      /differs/,
    );
  });

  await context.test("a limited token reads state only with trustsNodeState", async (context) => {
    const endpoints = [await startFollower(context, network, payeeAddress)];
    await assert.rejects(getPayeeBalance(createClient([], { endpoints })), /needs trustsNodeState/);
    const limited = createClient([], { endpoints, trustsNodeState: true });
    const expected = (await getPayeeBalance()) - transfer.amount;
    const refund = { ...transfer, to: issuerAddress };
    assert.ok((await limited.payOnce("refund", refund, [payee])).isPaid);
    assert.ok((await limited.payOnce("refund", refund, [payee])).isPaid);
    await assert.rejects(
      limited.payOnce("refund", { ...refund, reference: "other" }, [payee]),
      PaymentConflictError,
    );
    assert.equal(await getPayeeBalance(limited), expected);
    await assert.rejects(limited.getBalance(issuerAddress, 0), /permission_denied/);
    const higherAddress = formatAddress(parseAddress(payeeAddress).fill(0xff, 16));
    const legs = [higherAddress, payeeAddress].map((from: string) => ({ ...refund, from }));
    const assertUnprovenCancel = async (client: Client, paymentId: string): Promise<void> => {
      const swap: Payment = { type: "settlement", legs };
      await assert.rejects(
        client.cancelPayment(paymentId, swap, [payee]),
        /OutcomeUnknownError.*release 4 may have paid/,
      );
      const { idempotencyKey } = attachPaymentId(paymentId, swap, [payee]).current.payment;
      assert.equal((await client.getKeyStatus(payeeAddress, idempotencyKey)).status, "canceled");
    };
    await assertUnprovenCancel(limited, "limited-swap");

    // A proxy is the second endpoint that confirms the follower's unproven values.
    const alias = {
      ...endpoints[0]!,
      url: await startProxy(context, endpoints[0]!.url, "GetState", () => {}),
    };
    const failedServer = createServer((request: IncomingMessage) => request.socket.destroy());
    await once(failedServer.listen(0, "127.0.0.1"), "listening");
    context.after(() => void failedServer.close());
    const failed = { url: `http://127.0.0.1:${(failedServer.address() as AddressInfo).port}` };
    const degraded = createClient([], { endpoints: [...endpoints, alias, failed], trustsNodeState: true });
    await assertUnprovenCancel(degraded, "degraded-swap");
  });

  await context.test("a repeated mint is paid under a limited token", async (context) => {
    const endpoints = [await startFollower(context, network, issuerAddress)];
    const limited = createClient([], { endpoints, trustsNodeState: true });
    const mint = {
      ...transfer,
      type: "mint",
      to: deriveAddress(createSigner(randomBytes(32)).publicKey),
    } as const;
    const { receipt } = await limited.payOnce("issue", mint, [issuer]);
    const { paidReceipt } = await limited.payOnce("issue", mint, [issuer]);
    assert.equal(paidReceipt?.transactionId, receipt.transactionId);
    await assert.rejects(limited.payOnce("issue", transfer, [issuer]), PaymentConflictError);
  });

  await context.test("a batch above the body limit of a proxy is split", async (context) => {
    const proxy = await startProxy(context, urls[0], "SubmitBatch", () => {});
    const transaction = await client.signTransaction({ ...transfer, reference: "x".repeat(140) }, [issuer]);
    const outcomes = await createClient([proxy]).submitBatch(Array(3000).fill(transaction));
    assert.equal(
      outcomes.filter((outcome) => "code" in outcome && outcome.code === "succeeded").length,
      3000,
    );
  });

  await context.test("a failover from a paused node sends to no other silent one", async (context) => {
    const silentUrls = [];
    const receivedPaths: string[] = [];
    for (let count = 0; count < 10; count++) {
      const server = createServer((request) => receivedPaths.push(request.url!)).listen(0, "127.0.0.1");
      await once(server, "listening");
      context.after(() => server.close().closeAllConnections());
      silentUrls.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    }
    const options = { attemptTimeoutMs: 60_000, timeoutMs: 60_000 };
    const failoverClient = createClient([urls[0], ...silentUrls, urls[1]], options);
    await getPayeeBalance(failoverClient);
    receivedPaths.length = 0; // The first read polls random endpoints for transitions.
    process.kill(network.validators[0]!.process_id, "SIGSTOP");
    context.after(() => process.kill(network.validators[0]!.process_id, "SIGCONT"));
    assert.equal((await failoverClient.submitTransaction(await signTransfer())).code, "succeeded");
    assert.deepEqual(
      receivedPaths.filter((path) => !path.endsWith("/GetHeartbeat")),
      [],
    );
  });

  await context.test("the client fails over from a killed node", async () => {
    process.kill(network.validators[0]!.process_id, "SIGKILL");
    assert.equal((await createClient(urls).submitTransaction(await signTransfer())).code, "succeeded");
  });
});
