// Holds and returns against validator processes.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  Client,
  deriveAddress,
  HoldEndedError,
  parseKeyFile,
  PaymentConflictError,
  TransactionFailedError,
  type Position,
} from "../src/index.js";
import { proveRefusal } from "../src/refusals.js";
import { generateSigner } from "./fake-nodes.js";
import { OPENING_BALANCE, startNetwork } from "./harness.js";

test("holds end once, returns are bounded, and every reader handles both", async (context) => {
  const network = await startNetwork(context, { initialVersion: 6, maxVersion: 6 });
  const endpoints = network.validators.map(({ endpoint }) => ({ url: endpoint }));
  const client = new Client({ genesisHash: network.genesis_hash, endpoints });
  const payerSigner = parseKeyFile(readFileSync(network.accounts[1]!.key_path, "utf8"));
  const [payeeSigner, stranger] = [generateSigner(), generateSigner()];
  const [payer, to] = [deriveAddress(payerSigner.publicKey), deriveAddress(payeeSigner.publicKey)];
  const [opening, payeeOpening] = [await client.getBalance(payer, 0), await client.getBalance(to, 0)];
  const preimage = Buffer.from("secret");
  const terms = { to, assetId: 0, amount: 100n, durationMs: 60_000n };
  const reserve = (id: string, changes = {}) => client.reserve(id, { ...terms, ...changes }, [payerSigner]);

  const { hold } = await reserve("part", { reference: "May" });
  assert.equal((await reserve("part", { reference: "May" })).hold.deadlineMs, hold.deadlineMs);
  await assert.rejects(reserve("part"), TransactionFailedError);
  await assert.rejects(reserve("long", { durationMs: 2_592_000_001n }), RangeError);
  await assert.rejects(client.settleHold(hold, { amount: 101n }, [payeeSigner]), RangeError);
  await assert.rejects(client.rejectHold(hold, {}, [payerSigner]), RangeError);
  await assert.rejects(client.cancelPayment("part", {}, [payerSigner]), /cannot cancel/);
  const transfer = { type: "transfer", to, assetId: 0, amount: 100n } as const;
  await assert.rejects(client.payOnce("part", transfer, [payerSigner]), PaymentConflictError);
  assert.equal((await client.getPaymentStatus("part", { account: payer })).status, "reserved");
  for (const code of ["succeeded", "hold_settled"])
    assert.equal((await client.settleHold(hold, { amount: 70n }, [payeeSigner])).receipt?.code, code);
  await assert.rejects(client.settleHold(hold, {}, [payeeSigner]), HoldEndedError);
  await assert.rejects(client.rejectHold(hold, {}, [payeeSigner]), HoldEndedError);

  const locked = (await reserve("locked", { hashLock: createHash("sha256").update(preimage).digest() })).hold;
  await assert.rejects(client.settleHold(locked, { preimage: preimage.subarray(1) }, [stranger]), RangeError);
  for (let index = 0; index < 2; index++)
    assert.equal((await client.settleHold(locked, { preimage }, [stranger])).status, "settled");
  const resolved = (await reserve("resolved", { resolver: deriveAddress(stranger.publicKey) })).hold;
  await client.rejectHold(resolved, { reason: "AC04" }, [stranger]);
  assert.equal((await client.getHold(payer, "RESOLVED"))?.reason, "AC04");
  await reserve("expired", { durationMs: 6000n });
  while (!(await client.getHold(payer, "expired"))?.isReleased) await sleep(100);
  await reserve("open");

  await client.payOnce("paid", transfer, [payerSigner]);
  const repay = async (id: string, originalId: string, amount: bigint) =>
    (await client.returnPayment(id, { to: payer, originalId, amount }, [payeeSigner])).receipt.code;
  assert.equal(await repay("r1", "paid", 60n), "succeeded");
  assert.equal(await repay("r1", "paid", 60n), "already_paid");
  assert.equal(await repay("r2", "paid", 41n), "return_exceeded");
  assert.equal(await repay("r2", "part", 70n), "succeeded");
  await assert.rejects(repay("r3", "open", 1n), RangeError);
  assert.ok((await client.payOnce("paid", transfer, [payerSigner])).isPaid);
  assert.equal((await client.getPaymentStatus("paid", { ...transfer, account: payer })).status, "paid");

  const closing = await client.getBalance(payer, 0);
  assert.deepEqual([closing.amount, closing.held], [OPENING_BALANCE - 240n, 100n]);
  const { entries } = await client.reconcileStatement({ address: payer, assetId: 0, opening, closing });
  assert.equal(
    entries
      .flatMap(({ operation, receipt }) => (receipt.code === "succeeded" ? operation.type : []))
      .join(" "),
    "reserve settle reserve settle reserve reject reserve expire reserve transfer return return",
  );
  await client.reconcileStatement({
    address: to,
    assetId: 0,
    opening: payeeOpening,
    closing: await client.getBalance(to, 0),
  });
  assert.equal((await client.getStatement({ address: to, paymentId: "expired" })).entries.length, 2);
});

test("a payee resumes the stream of holds, also at another node", { timeout: 120_000 }, async (context) => {
  const network = await startNetwork(context, { initialVersion: 6, maxVersion: 6 });
  const createClient = () =>
    new Client({
      genesisHash: network.genesis_hash,
      endpoints: network.validators.map(({ endpoint }) => ({ url: endpoint })),
    });
  const payerSigner = parseKeyFile(readFileSync(network.accounts[1]!.key_path, "utf8"));
  const [client, payeeSigner] = [createClient(), generateSigner()];
  const address = deriveAddress(payeeSigner.publicKey);
  const terms = { to: address, assetId: 0, amount: 100n, durationMs: 60_000n };
  let from: Position | undefined;
  // Each call is a payee that has restarted with only its position.
  const receiveEntry = async () => {
    for await (const { entries, next } of createClient().streamHolds({ address, from })) {
      from = next;
      if (entries.length === 0) continue;
      assert.equal(entries.length, 1);
      return entries[0]!;
    }
    assert.fail("a stream without toHeight has ended");
  };

  const received = receiveEntry();
  await assert.rejects(
    client.reserve("overdraft", { ...terms, amount: OPENING_BALANCE + 1n }, [payerSigner]),
    TransactionFailedError,
  );
  await client.payOnce("transfer", { type: "transfer", to: address, assetId: 0, amount: 1n }, [payerSigner]);
  const reserved = await client.reserve("settled", terms, [payerSigner]);
  const { hold, receipt } = await received;
  assert.deepEqual(
    [hold.paymentId, hold.deadlineMs, receipt.height],
    ["settled", reserved.hold.deadlineMs, reserved.height],
  );
  await client.settleHold(hold, {}, [payeeSigner]);
  assert.equal((await receiveEntry()).operation.type, "settle");

  process.kill(network.validators[0]!.process_id, "SIGKILL");
  await client.reserve("expired", { ...terms, durationMs: 6000n }, [payerSigner]);
  assert.equal((await receiveEntry()).operation.type, "reserve");
  assert.equal((await receiveEntry()).operation.type, "expire");
  const types = [];
  for await (const { entries } of client.streamHolds({ address: hold.payer, toHeight: from!.height - 1n }))
    types.push(...entries.map(({ operation }) => operation.type));
  assert.deepEqual(types, ["reserve", "settle", "reserve", "expire"]);

  // After a lost copy, a call waits for this proof.
  const settlement = await client.signTransaction({ type: "settle", hold, amount: 1n }, [payeeSigner]);
  const header = { nextVersion: 6 } as Parameters<typeof proveRefusal>[2]["end"];
  assert.ok(await proveRefusal(settlement, "unknown_sender", { end: header }, async () => ({ header })));
});
