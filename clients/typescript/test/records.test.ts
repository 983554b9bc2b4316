// Pays IDs under protocol version 6, and across its activation, against validator processes.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { NodeConnection } from "../src/api.js";
import {
  AccountRequiredError,
  ApiError,
  Client,
  computeProposalId,
  deriveAddress,
  deriveIdempotencyKey,
  generateSeries,
  NotMigratedError,
  OutcomeUnknownError,
  parseKeyFile,
  PaymentConflictError,
  PaymentConsumedError,
  PaymentTooOldError,
  VerificationError,
  type Action,
  type ClientOptions,
  type Operation,
  type Payment,
  type Signer,
} from "../src/index.js";
import { attachPaymentId } from "../src/payment-id.js";
import { generateSigner } from "./fake-nodes.js";
import { BINARY_PATH, startFollower, startNetwork, startProxy, type NetworkOptions } from "./harness.js";

const MIN_RETENTION_MS = 10_000n;

const getAddress = ({ publicKey }: Signer): string => deriveAddress(publicKey);

async function waitUntil(isSatisfied: () => Promise<boolean>): Promise<void> {
  while (!(await isSatisfied())) await sleep(100);
}

/** Returns the names of the methods that clients call from now on, except heartbeats and the polls for transitions. */
function recordCalls(context: TestContext): () => string[] {
  const { mock } = context.mock.method(NodeConnection.prototype, "callMethod");
  return () =>
    mock.calls
      .map(({ arguments: [method] }) => method)
      .filter((method) => !["GetHeartbeat", "GetTransitions", "GetGenesis"].includes(method));
}

async function createFixture(context: TestContext, options: NetworkOptions) {
  const network = await startNetwork(context, options);
  const urls = network.validators.map(({ endpoint }) => endpoint);
  const createClient = (overrides?: Partial<ClientOptions>) =>
    new Client({ genesisHash: network.genesis_hash, endpoints: urls.map((url) => ({ url })), ...overrides });
  const client = createClient();
  const loadSigner = (path: string) => parseKeyFile(readFileSync(path, "utf8"));
  const issuer = loadSigner(network.accounts[0]!.key_path);
  const commitOperation = async (operation: Operation, ...signers: Signer[]) =>
    client.submitTransaction(await client.signTransaction(operation, signers));
  const settleOperation = async (operation: Operation, ...signers: Signer[]) => {
    const receipt = await commitOperation(operation, ...signers);
    assert.equal(receipt.code, "succeeded");
    // A receipt can precede the state that admission uses. A read waits for that state.
    await client.getBalance(getAddress(issuer), 0);
    return receipt;
  };
  /** Returns new accounts with 10,000 units each, in ascending order of their addresses. */
  const createPayers = async <Signers extends Signer[]>(count: Signers["length"]) => {
    const payers = Array.from({ length: count }, generateSigner).sort((a, b) =>
      getAddress(a) < getAddress(b) ? -1 : 1,
    );
    await Promise.all(
      payers.map((payer) =>
        settleOperation({ type: "mint", to: getAddress(payer), assetId: 0, amount: 10_000n }, issuer),
      ),
    );
    return payers as Signers;
  };
  const enactAction = async (action: Action) => {
    const [proposer, ...others] = network.validators.map(({ home }) => loadSigner(join(home, "node.key")));
    const proposalId = computeProposalId(
      (await settleOperation({ type: "propose", actions: [action] }, proposer!)).transactionId,
    );
    for (const signer of others.slice(0, 2)) await settleOperation({ type: "approve", proposalId }, signer);
  };
  const createTransfer = () =>
    ({ type: "transfer", to: getAddress(generateSigner()), assetId: 0, amount: 1n }) as const;
  const getAmount = async (address: string) => (await client.getBalance(address, 0)).amount;
  return {
    network,
    urls,
    client,
    issuer,
    createClient,
    commitOperation,
    settleOperation,
    createPayers,
    enactAction,
    createTransfer,
    getAmount,
  };
}

function createSettlement(to: string, ...payers: Signer[]) {
  return {
    type: "settlement",
    legs: payers.map((payer) => ({ from: getAddress(payer), to, assetId: 0, amount: 1n })),
  } as const;
}

test("a network that began at version 6", { timeout: 300_000 }, async (context) => {
  const fixture = await createFixture(context, { initialVersion: 6, maxVersion: 6 });
  const {
    network,
    urls,
    client,
    issuer,
    createClient,
    commitOperation,
    createPayers,
    createTransfer,
    getAmount,
  } = fixture;
  const getStatus = async (...call: Parameters<Client["getPaymentStatus"]>) =>
    (await client.getPaymentStatus(...call)).status;

  // The later tests run while this record ages.
  await fixture.enactAction({ type: "setPaymentRetention", retentionMs: MIN_RETENTION_MS });
  const dated = {
    ...createTransfer(),
    account: getAddress(issuer),
    createdMs: await client.estimateBlockTimeMs(),
  };
  assert.equal((await client.payOnce("dated", dated, [issuer])).receipt.code, "succeeded");

  const [refunder] = await createPayers<[Signer]>(1);
  const refunded = { ...dated, to: getAddress(refunder) };
  await client.payOnce("refunded", refunded, [issuer]);
  const refund = () =>
    client.returnPayment("refund", { to: dated.account, originalId: "refunded", amount: 1n }, [refunder]);
  assert.equal((await refund()).receipt.code, "succeeded");

  await context.test("a payment and its repetition are one request each", async (context) => {
    const payment = {
      ...createTransfer(),
      reference: "Mai für 2",
      messageDigest: new Uint8Array(32).fill(7),
    };
    const listCalls = recordCalls(context);
    const first = await client.payOnce("007", payment, [issuer]);
    const second = await client.payOnce("007", payment, [issuer]);
    assert.deepEqual(new Set(listCalls()), new Set(["SubmitBatch"]));
    assert.deepEqual(
      [first.isPaid, first.paidReceipt, second.isPaid, second.receipt.code],
      [true, first.receipt, true, "already_paid"],
    );
    assert.equal(await getAmount(payment.to), 1n);
    const found = await client.findPayment("007", getAddress(issuer));
    assert.deepEqual(
      [found?.payment, found?.receipt.transactionId],
      [{ ...payment, paymentId: "007" }, first.receipt.transactionId],
    );
    assert.equal(await client.findPayment("008", getAddress(issuer)), undefined);
  });

  await context.test("other contents are a conflict, also without history", async (context) => {
    const transfer = createTransfer();
    const { receipt } = await client.payOnce("Inv-1", transfer, [issuer]);
    const changes = [
      { amount: 2n },
      { reference: "May" },
      { type: "mint" },
      { messageDigest: new Uint8Array(32).fill(1) },
    ] as const;
    for (const change of changes) {
      await assert.rejects(
        client.payOnce("Inv-1", { ...transfer, ...change }, [issuer]),
        new RegExp(`PaymentConflictError.*${receipt.transactionId}`),
      );
      assert.equal(
        await getStatus("Inv-1", { ...transfer, ...change, account: getAddress(issuer) }),
        "conflict",
      );
    }
    await assert.rejects(client.payOnce("INV-1", transfer, [issuer]), /PaymentConflictError.*as "Inv-1"/);
    context.mock.method(NodeConnection.prototype, "fetchBlocks", () =>
      Promise.reject(new ApiError("not_found", "pruned")),
    );
    await assert.rejects(client.payOnce("INV-1", transfer, [issuer]), PaymentConflictError);
    const { status, recordHeight } = await client.getPaymentStatus("Inv-1", {
      ...transfer,
      account: getAddress(issuer),
    });
    assert.deepEqual([status, recordHeight], ["paid", receipt.height]);
    assert.equal(
      (await client.getKeyStatus(getAddress(issuer), deriveIdempotencyKey("Inv-1"))).status,
      "consumed",
    );
    assert.equal(await getAmount(transfer.to), 1n);
  });

  await context.test("each kind is paid once, and a cancel is final", async () => {
    const [low, high] = await createPayers<[Signer, Signer]>(2);
    const transfer = createTransfer();
    const cases: [Payment, Signer[]][] = [
      [{ ...transfer, account: getAddress(low) }, [low]],
      [{ ...transfer, type: "mint", account: getAddress(issuer) }, [issuer]],
      [{ type: "burn", assetId: 0, amount: 1n, account: getAddress(issuer) }, [issuer]],
      [createSettlement(transfer.to, high, low), [low, high]],
    ];
    for (const [payment, signers] of cases) {
      const [paidId, canceledId] = [`paid-${payment.type}`, `canceled-${payment.type}`];
      assert.equal(await getStatus(paidId, payment), "open");
      assert.ok((await client.payOnce(paidId, payment, signers)).isPaid);
      assert.equal((await client.cancelPayment(paidId, payment, signers)).status, "paid");
      await assert.rejects(
        client.cancelPayment(paidId, { ...payment, reference: "other" }, signers),
        PaymentConflictError,
      );
      assert.equal((await client.cancelPayment(canceledId, payment, signers)).status, "canceled");
      assert.equal((await client.payOnce(canceledId, payment, signers)).status, "canceled");
      assert.deepEqual(
        [await getStatus(paidId, payment), await getStatus(canceledId, payment)],
        ["paid", "canceled"],
      );
    }
    const reordered = await client.payOnce("paid-settlement", createSettlement(transfer.to, low, high), [
      low,
      high,
    ]);
    assert.deepEqual([reordered.receipt.code, reordered.account], ["already_paid", getAddress(low)]);
    assert.equal(await getAmount(transfer.to), 4n);
    assert.equal((await client.cancelPayment("paid-transfer", {}, [low])).status, "paid");
    // The cancel of the settlement has not marked this key.
    assert.equal((await client.cancelPayment("unused", {}, [high])).status, "canceled");
    assert.equal(await getStatus("unused", { account: getAddress(high) }), "canceled");
    const unfunded = await client.payOnce("unfunded", { ...transfer, amount: 1n << 100n }, [low]);
    assert.deepEqual([unfunded.status, unfunded.receipt.code], ["open", "insufficient_funds"]);
  });

  await context.test("a numbered key gets the format of version 6", async () => {
    const [low, high] = await createPayers<[Signer, Signer]>(2);
    const [series, { to }] = [generateSeries(), createTransfer()];
    const paySettlement = async (idempotencyKey: string, ...payers: Signer[]) =>
      (await commitOperation({ ...createSettlement(to, ...payers), idempotencyKey }, ...payers)).code;
    assert.equal(await paySettlement(`${series}:1`, low, high), "succeeded");
    assert.equal(await paySettlement(`${series}:1`, high, low), "key_consumed");
    assert.equal(await client.cancelKey({ idempotencyKey: `${series}:1`, assetId: 0 }, [high]), "consumed");
    assert.equal(await client.cancelKey({ idempotencyKey: `${series}:2`, assetId: 0 }, [high]), "canceled");
    assert.equal(await paySettlement(`${series}:2`, low, high), "key_canceled");
    const statuses = await client.getKeyStatuses(
      getAddress(high),
      [0, 1, 2, 0].map((index) => `${series}:${index}`),
    );
    assert.deepEqual(
      statuses.map(({ status }) => status),
      ["open", "consumed", "canceled", "open"],
    );
  });

  await context.test("a key that has paid for another account must name its own", async () => {
    const [owner, member] = await createPayers<[Signer, Signer]>(2);
    await fixture.settleOperation(
      { type: "setSigners", threshold: 1, publicKeys: [member.publicKey], assetId: 0 },
      owner,
    );
    const transfer = createTransfer();
    assert.ok((await client.payOnce("fee", { ...transfer, account: getAddress(owner) }, [member])).isPaid);
    await assert.rejects(client.payOnce("fee", transfer, [member]), AccountRequiredError);
    await assert.rejects(client.cancelPayment("fee", transfer, [member]), AccountRequiredError);
    assert.equal(await getAmount(transfer.to), 1n);
    assert.ok((await client.payOnce("own", { ...transfer, account: getAddress(member) }, [member])).isPaid);
  });

  await context.test(
    "a burst of a new client shares its requests, and a refusal affects no other call",
    async (context) => {
      const [transfer, newClient, listCalls] = [createTransfer(), createClient(), recordCalls(context)];
      const refused = assert.rejects(newClient.payOnce("burst", transfer, [generateSigner()]), {
        refusalCode: "unknown_sender",
      });
      const results = await Promise.all(
        Array.from({ length: 600 }, (_, index) =>
          newClient.payOnce(`burst-${index % 500}`, transfer, [issuer]),
        ),
      );
      await refused;
      assert.ok(results.every(({ isPaid }) => isPaid));
      assert.ok(listCalls().length < 30, `${listCalls().length} requests`);
      assert.equal(await getAmount(transfer.to), 500n);
    },
  );

  await context.test("a lost response pays once", async (context) => {
    const transfer = createTransfer();
    const url = await startProxy(context, urls[0]!, "SubmitBatch", (body) => (body.outcomes = {}));
    await assert.rejects(
      createClient({ endpoints: [{ url }], timeoutMs: 2_000 }).payOnce("lost", transfer, [issuer]),
      OutcomeUnknownError,
    );
    assert.ok(
      (await createClient({ endpoints: [{ url }, { url: urls[1]! }] }).payOnce("lost", transfer, [issuer]))
        .isPaid,
    );
    assert.equal(await getAmount(transfer.to), 1n);
  });

  await context.test("a node cannot falsify a status", async (context) => {
    const payment = { ...createTransfer(), account: getAddress(issuer) };
    await client.payOnce("proven", payment, [issuer]);
    const emptyProof = Buffer.alloc(8).toString("base64");
    for (const alterResponse of [
      (body: any) => body.proofs.pop(),
      (body: any) => body.proofs.fill(emptyProof),
      (body: any) => (body.proofs = [emptyProof]),
    ]) {
      const url = await startProxy(context, urls[0]!, "GetPaymentStatus", alterResponse);
      await assert.rejects(
        createClient({ endpoints: [{ url }] }).getPaymentStatus("proven", payment),
        VerificationError,
      );
    }
  });

  await context.test("the payee sees the ID, also with a limited token", async (context) => {
    const [payer, payee] = await createPayers<[Signer, Signer]>(2);
    const address = getAddress(payee);
    const limited = createClient({
      endpoints: [await startFollower(context, network, address)],
      trustsNodeState: true,
    });
    const payment = { ...createTransfer(), to: address, account: getAddress(payer), reference: "May" };
    const opening = await client.getBalance(address, 0);
    for (const paymentId of ["Rent-1", "Rent-2"]) await client.payOnce(paymentId, payment, [payer]);
    const closing = await client.getBalance(address, 0);
    assert.equal(
      (await client.reconcileStatement({ address, assetId: 0, opening, closing })).entries.length,
      2,
    );
    const { entries } = await client.getStatement({ address, paymentId: "rent-2" });
    assert.deepEqual(
      entries.map(({ operation }) => operation),
      [{ ...payment, paymentId: "Rent-2" }],
    );
    const path = join(network.validators[0]!.home, "rent.receipts");
    writeFileSync(path, await client.exportReceipts(entries));
    assert.match(
      execFileSync(BINARY_PATH, ["receipt", "verify", "--genesis", network.genesis_hash, path]).toString(),
      /Rent-2/,
    );

    await limited.getBalance(address, 0, closing.height);
    assert.equal((await limited.getPaymentStatus("Rent-1", payment)).status, "paid");
    assert.equal((await limited.getPaymentStatus("Rent-1", { ...payment, amount: 2n })).status, "unknown");
    assert.equal((await limited.getPaymentStatus("Rent-3", payment)).status, "unknown");

    const refund = { ...createTransfer(), account: address };
    assert.equal((await limited.getPaymentStatus("refund", refund)).status, "open");
    assert.ok((await limited.payOnce("refund", refund, [payee])).isPaid);
    await assert.rejects(
      limited.payOnce("refund", { ...refund, amount: 2n }, [payee]),
      /PaymentConflictError.*by transaction/,
    );
    assert.equal((await limited.cancelPayment("refund", refund, [payee])).status, "paid");
    assert.equal((await limited.getKeyStatus(address, deriveIdempotencyKey("refund"))).status, "consumed");
  });

  await context.test("a dated payment is unknown after its record is pruned", async () => {
    await waitUntil(async () => (await getStatus("dated", dated)) !== "paid");
    assert.equal(await getStatus("dated", dated), "unknown");
    await assert.rejects(client.payOnce("dated", dated, [issuer]), PaymentTooOldError);
    await assert.rejects(client.cancelPayment("dated", dated, [issuer]), PaymentTooOldError);
    assert.equal(await getAmount(dated.to), 1n);
    const future = { ...dated, createdMs: (await client.estimateBlockTimeMs()) + 3_600_000n };
    assert.equal((await client.payOnce("future", future, [issuer])).receipt.code, "too_new");
    assert.equal(
      (await client.cancelPayment("dated", { account: dated.account }, [issuer])).status,
      "canceled",
    );
    assert.equal(await getStatus("dated", dated), "unknown");
  });

  await context.test("a repeated return is paid after the original's record is pruned", async () => {
    await waitUntil(async () => (await getStatus("refunded", refunded)) !== "paid");
    assert.equal((await refund()).receipt.code, "already_paid");
  });
});

test("a network that activates version 6", { timeout: 300_000 }, async (context) => {
  const fixture = await createFixture(context, {
    initialVersion: 5,
    maxVersion: 6,
    activationDelay: 1_000_000,
  });
  const { client, createClient, settleOperation, createTransfer, getAmount } = fixture;
  const [low, high, stalled, busy, unplanned] =
    await fixture.createPayers<[Signer, Signer, Signer, Signer, Signer]>(5);
  const [transfer, stalledTransfer, busyTransfer] = [createTransfer(), createTransfer(), createTransfer()];
  const swap = createSettlement(transfer.to, high, low);

  assert.equal(await client.hasPaymentRecords(), false);
  await assert.rejects(
    client.payOnce("digest", { ...transfer, messageDigest: new Uint8Array(32).fill(1) }, [low]),
    { refusalCode: "feature_not_active" },
  );
  await assert.rejects(client.cancelPayment("unspecified", {}, [low]), /needs the contents/);
  const earlier = await client.payOnce("release-5", { ...transfer, createdMs: 1n }, [low]);
  await client.payOnce("release-5-swap", swap, [low, high]);
  await client.cancelPayment("release-5-canceled", transfer, [low]);
  const { entries } = await client.getStatement({ address: transfer.to, paymentId: "RELEASE-5" });
  assert.deepEqual(
    entries.map(({ receipt }) => receipt.transactionId),
    [earlier.receipt.transactionId],
  );
  for (const paymentId of ["release-4-listed", "release-4-omitted"])
    await settleOperation(attachPaymentId(paymentId, transfer, [low]).release4.payment, low);

  // These calls sign a format of version 4, and submit it after the account has migrated.
  let resumeSigner!: () => void;
  const resumption = new Promise<void>((resolve) => (resumeSigner = resolve));
  let waitingCount = 0;
  const stalledSigner: Signer = {
    ...stalled,
    signDigest: (digest) => (waitingCount++, resumption.then(() => stalled.signDigest(digest))),
  };
  const stalledCalls = Promise.all([
    createClient().payOnce("unpaid", stalledTransfer, [stalledSigner]),
    createClient().payOnce("overtaken", stalledTransfer, [stalledSigner]),
    createClient().cancelPayment("abandoned", stalledTransfer, [stalledSigner]),
    createClient().cancelKey({ idempotencyKey: `${generateSeries()}:1`, assetId: 0 }, [stalledSigner]),
  ]);
  await waitUntil(async () => waitingCount === 4);

  // Two clients pay the same IDs throughout the activation.
  const paidIds = new Set<string>();
  const payUntilActive = async (payingClient: Client, series: number) => {
    for (let index = 0, remainingCount = 3; remainingCount > 0; index++) {
      paidIds.add(`busy-${series}-${index}`);
      assert.ok((await payingClient.payOnce(`busy-${series}-${index}`, busyTransfer, [busy])).isPaid);
      if (await client.hasPaymentRecords()) remainingCount--;
    }
  };
  const busyClients = [0, 1].map(() => createClient({ planMigration: () => [] }));
  await Promise.all([
    ...busyClients.flatMap((payingClient) =>
      [0, 1, 2, 3].map((series) => payUntilActive(payingClient, series)),
    ),
    fixture.enactAction({
      type: "setParameters",
      networkName: "devnet",
      blockIntervalMs: 100n,
      activationDelay: 10n,
      readinessNumerator: 5n,
      readinessDenominator: 6n,
      proposalLifetimeMs: 60_000n,
    }),
  ]);
  assert.equal(await getAmount(busyTransfer.to), BigInt(paidIds.size));

  await context.test("a call in flight continues in the formats of version 6", async () => {
    await client.migrateAccount({ release4Ids: [] }, [stalled]);
    await client.payOnce("overtaken", stalledTransfer, [stalled]);
    resumeSigner();
    const [unpaid, overtaken, abandoned, keyStatus] = await stalledCalls;
    assert.deepEqual(
      [unpaid.receipt.code, overtaken.receipt.code, abandoned.status, keyStatus],
      ["succeeded", "already_paid", "canceled", "canceled"],
    );
    assert.equal(await getAmount(stalledTransfer.to), 2n);
  });

  await context.test("a new ID needs the migration of every paying account", async () => {
    const other = createTransfer();
    await assert.rejects(
      client.payOnce("new", other, [unplanned]),
      /NotMigratedError.*nerova account migrate/,
    );
    await assert.rejects(client.cancelPayment("new", other, [unplanned]), NotMigratedError);
    const planning = createClient({
      planMigration: (account) => (account === getAddress(high) ? [] : undefined),
    });
    await assert.rejects(
      planning.payOnce("new", createSettlement(other.to, high, unplanned), [high, unplanned]),
      NotMigratedError,
    );
    assert.ok((await client.payOnce("new", other, [high])).isPaid);
    assert.equal(await getAmount(other.to), 1n);
  });

  await context.test("an ID of an earlier release is not paid again", async () => {
    const release4Ids = ["release-4-listed", ...Array.from({ length: 600 }, (_, index) => `old-${index}`)];
    let planCount = 0;
    const planning = createClient({ planMigration: async () => (planCount++, release4Ids) });
    assert.equal(
      (await planning.payOnce("release-5", transfer, [low])).paidReceipt?.transactionId,
      earlier.receipt.transactionId,
    );
    await Promise.all(
      ["first", "second"].map((paymentId) => planning.payOnce(paymentId, createTransfer(), [low])),
    );
    assert.equal(planCount, 1);
    for (const paymentId of ["release-5", "release-4-listed", "release-4-omitted"]) {
      assert.ok((await client.payOnce(paymentId, transfer, [low])).isPaid, paymentId);
      assert.ok((await client.cancelPayment(paymentId, transfer, [low])).isPaid, paymentId);
    }
    assert.ok((await client.payOnce("release-5-swap", swap, [low, high])).isPaid);
    assert.equal((await client.payOnce("release-5-canceled", transfer, [low])).status, "canceled");
    const corrected = { ...transfer, amount: 2n };
    await assert.rejects(client.payOnce("release-5", corrected, [low]), PaymentConflictError);
    for (const paymentId of ["release-4-listed", "old-0", "old-300", "old-599"])
      await assert.rejects(client.payOnce(paymentId, corrected, [low]), PaymentConsumedError);
    assert.equal(await getAmount(transfer.to), 5n);
    const earlierFormat = { ...transfer, idempotencyKey: `${generateSeries()}:1`, hasRecordFormat: false };
    assert.equal((await fixture.commitOperation(earlierFormat, low)).code, "migrated");
  });
});
