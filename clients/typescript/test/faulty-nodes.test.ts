// Runs the client against nodes that are silent, replay old answers or hold the keys of a retired set.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findCancelAsset } from "../src/cancels.js";
import { fetchState } from "../src/current-state.js";
import { concatBytes, encodeBytes, encodeUnsigned, equalBytes, hexToBytes } from "../src/encoding.js";
import {
  Client,
  computeTransactionId,
  decodeTransaction,
  deriveAddress,
  generateSeries,
  OutcomeUnknownError,
  signTransaction,
  TrustChain,
  verifyReceipt,
  type ClientOptions,
} from "../src/index.js";
import { findExecutedIds } from "../src/expiry.js";
import { NodePool } from "../src/nodes.js";
import { attachPaymentId } from "../src/payment-id.js";
import { fetchConsumer } from "../src/payments.js";
import { encodeReceipt } from "../src/receipt.js";
import { computeAssetKey, computeBalanceKey } from "../src/state.js";
import { encodeBase64, FakeNetwork, generateSigner, type BlockFields, type FakeBlock } from "./fake-nodes.js";

const SILENT_DELAY_MS = 3_600_000;
const payer = generateSigner();
const address = deriveAddress(payer.publicKey);
const transfer = { type: "transfer", to: address, assetId: 0, amount: 1n } as const;

function createClient(
  network: FakeNetwork,
  endpoints: { url: string }[],
  options?: Partial<ClientOptions>,
): Client {
  return new Client({ genesisHash: network.genesisHash, endpoints, timeoutMs: 20_000, ...options });
}

function createPool(
  { genesisHash }: FakeNetwork,
  endpoints: { url: string }[],
  timeoutMs: number,
  trustsNodeState = false,
): NodePool {
  return new NodePool({
    trustsNodeState,
    genesisHash,
    endpoints,
    maxStateAgeMs: 60_000,
    timeoutMs,
    attemptTimeoutMs: timeoutMs,
  });
}

/** Replaces the founder at height 10, an hour ago. `node` describes a correct node. */
async function retireFounder(network: FakeNetwork) {
  const successor = generateSigner();
  const retirement = await network.certifyBlock({
    height: 10,
    ageMs: 3_600_000,
    signer: network.founder,
    nextSigner: successor,
  });
  const latest = await network.certifyBlock({ height: 20, ageMs: 0, signer: successor });
  return { successor, retirement, node: { latest, transitions: [retirement] } };
}

async function certifyTransfer(network: FakeNetwork, fields: BlockFields) {
  const transaction = await signTransaction(transfer, [payer], { genesisHash: network.genesisHash });
  const result = concatBytes(hexToBytes(computeTransactionId(transaction)), new Uint8Array(9));
  const { certifiedHeader } = await network.certifyBlock({ ...fields, result });
  return {
    transaction,
    result,
    certifiedHeader,
    receipt: { encoded: encodeReceipt([result], 0, certifiedHeader) },
  };
}

function createEmptyPage(latest: FakeBlock, fields: object = {}): object {
  return { latest_certified_header: encodeBase64(latest.certifiedHeader), ...fields };
}

test("one correct node retires a set at every endpoint", async (context) => {
  const network = new FakeNetwork(context);
  const { node } = await retireFounder(network);
  const correct = await network.startNode(node);
  for (const height of [5, 30]) {
    const latest = await network.certifyBlock({ height, ageMs: 0, signer: network.founder });
    const client = createClient(network, [await network.startNode({ latest }), correct]);
    // A loaded machine can delay the correct answer beyond the poll, which must then stop the client.
    const first = await client.getBalance(address, 0);
    if (first.height !== 20n) await sleep(2000);
    const second = await client.getBalance(address, 0).catch((error: Error) => error);
    assert.ok(second instanceof Error ? /conflicting/.test(second.message) : second.height === 20n);
  }
});

test("a transition that contradicts an accepted header stops the client", async (context) => {
  const network = new FakeNetwork(context);
  const { node } = await retireFounder(network);
  const { transitions } = node;
  node.transitions = [];
  const latest = await network.certifyBlock({ height: 15, ageMs: 1000, signer: network.founder });
  const client = createClient(network, [await network.startNode({ latest }), await network.startNode(node)]);
  assert.equal((await client.getBalance(address, 0)).height, 15n);
  node.transitions = transitions;
  await assert.rejects(client.getBalance(address, 0, 20n), /conflicting certificates/);
  await assert.rejects(client.getBalance(address, 0), /conflicting certificates/);
});

test("two blocks of one height stop the client", async (context) => {
  const network = new FakeNetwork(context);
  const certifyBlock = (height: number, ageMs: number) =>
    network.certifyBlock({ height, ageMs, signer: network.founder });
  // The parent hash of a fake block is zero, so the block at height 8 does not follow the one at 7.
  for (const otherHeight of [7, 8]) {
    const node = { latest: await certifyBlock(7, 1000) };
    const client = createClient(network, [await network.startNode(node)]);
    assert.equal((await client.getBalance(address, 0)).height, 7n);
    for (const height of [otherHeight, 20]) {
      node.latest = await certifyBlock(height, 0);
      await assert.rejects(client.getBalance(address, 0), /conflicting certificates: height 7/);
    }
  }
});

test("a second block at the height of a transition stops the client", async (context) => {
  const network = new FakeNetwork(context);
  const endpoints = [await network.startNode((await retireFounder(network)).node)];
  const other = await network.certifyBlock({ height: 10, ageMs: 0, signer: network.founder });
  endpoints.push(await network.startNode({ latest: other }));
  const pool = createPool(network, endpoints, 20_000);
  const fetchHeader = (index: number) =>
    pool.runWithFailover((node) => pool.fetchLatestHeader(node), endpoints[index]!.url);
  await fetchHeader(0);
  for (const index of [1, 0]) await assert.rejects(fetchHeader(index), /conflicting certificates: height 10/);
});

test("a retired set cannot certify a new transaction offline", async (context) => {
  const network = new FakeNetwork(context);
  const chain = new TrustChain(network.genesisHash, network.genesisCheckpoint);
  chain.addTransition((await retireFounder(network)).retirement.checkpoint);
  for (const [ageMs, expected] of [
    [0, /retired/],
    [7_200_000, /cannot execute/],
  ] as const) {
    const { transaction, receipt } = await certifyTransfer(network, {
      height: 5,
      ageMs,
      signer: network.founder,
    });
    assert.throws(() => verifyReceipt(receipt.encoded, computeTransactionId(transaction), chain), expected);
  }
});

test("concurrent calls of a new client accept genuine receipts", async (context) => {
  const network = new FakeNetwork(context);
  const { node, successor } = await retireFounder(network);
  const entry = await certifyTransfer(network, { height: 21, ageMs: 0, signer: successor });
  let callCount = 0;
  const endpoint = await network.startNode(
    { ...node, delayMs: 20 },
    {
      GetGenesis: () => sleep(5 * callCount++, { checkpoint: encodeBase64(network.genesisCheckpoint) }),
    },
  );
  const client = createClient(network, [endpoint]);
  const files = await Promise.all(Array.from({ length: 20 }, () => client.exportReceipts([entry])));
  for (const file of files) assert.deepEqual(file, files[0]);
});

test("fast nodes that replay old state set neither a balance nor the clock", async (context) => {
  const network = new FakeNetwork(context);
  const old = await network.certifyBlock({ height: 1, ageMs: 130_000, signer: network.founder });
  const latest = await network.certifyBlock({ height: 130, ageMs: 0, signer: network.founder });
  const endpoints = await Promise.all(
    [old, old, old, old, latest].map((block) =>
      network.startNode({ latest: block, delayMs: block === old ? 0 : 30 }),
    ),
  );
  assert.equal((await createClient(network, endpoints).getBalance(address, 0)).height, 130n);
  const { expiryMs } = decodeTransaction(
    await createClient(network, endpoints).signTransaction(transfer, [payer]),
  );
  assert.ok(Number(expiryMs) > Date.now() + 60_000);
  const replaying = await network.startNode({ latest: old }, { GetStatement: () => createEmptyPage(old) });
  await assert.rejects(createClient(network, [replaying]).getStatement({ address }), /maxStateAgeMs/);
});

test("failover reaches the nodes after a silent one", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const client = createClient(network, [
    await network.startNode({ latest }, { GetStatement: () => ({ code: "failed_precondition" }) }),
    await network.startNode({ latest, delayMs: SILENT_DELAY_MS }),
    await network.startNode({ latest, delayMs: 100 }, { GetStatement: () => createEmptyPage(latest) }),
  ]);
  assert.equal((await client.getStatement({ address })).next.height, 8n);
});

test("timeoutMs bounds a call of several steps", { timeout: 20_000 }, async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 1_000_000, ageMs: 0, signer: network.founder });
  const options = { timeoutMs: 300, attemptTimeoutMs: 60_000 };
  const silent = createClient(
    network,
    [await network.startNode({ latest, delayMs: SILENT_DELAY_MS })],
    options,
  );
  const cancel = { idempotencyKey: `${generateSeries()}:0`, assetId: 0 };
  await assert.rejects(silent.cancelKey(cancel, [payer]), OutcomeUnknownError);
  const paging = await network.startNode(
    { latest },
    {
      GetStatement: (request) =>
        createEmptyPage(latest, { has_more: true, next_height: `${Number(request.from_height) + 1}` }),
    },
  );
  const [opening, closing] = [
    { amount: 0n, height: 0n },
    { amount: 0n, height: 1_000_000n },
  ];
  await assert.rejects(
    createClient(network, [paging], options).reconcileStatement({ address, assetId: 0, opening, closing }),
    new RegExp(paging.url),
  );
});

test("a reconciliation outlasts timeoutMs while entries arrive", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 40, ageMs: 0, signer: network.founder });
  const readTimeMs = performance.now.bind(performance);
  let offsetMs = 0;
  context.mock.method(performance, "now", () => readTimeMs() + offsetMs);
  const GetStatement = async (request: Record<string, string>) => {
    const height = Number(request.from_height) + 1;
    const entry = await certifyTransfer(network, { height, ageMs: 0, signer: network.founder });
    const entries = [
      { transaction: encodeBase64(entry.transaction), receipt: { result: encodeBase64(entry.result) } },
    ];
    offsetMs += 45_000;
    return createEmptyPage(latest, {
      blocks: [{ certified_header: encodeBase64(entry.certifiedHeader), entries }],
      has_more: true,
      next_height: `${height + 9}`,
    });
  };
  const client = createClient(network, [await network.startNode({ latest, delayMs: 20 }, { GetStatement })], {
    timeoutMs: 60_000,
    attemptTimeoutMs: 60_000,
  });
  const [opening, closing] = [
    { amount: 0n, height: 0n },
    { amount: 0n, height: 40n },
  ];
  assert.equal(
    (await client.reconcileStatement({ address, assetId: 0, opening, closing })).entries.length,
    4,
  );
});

test("an empty statement page must advance to a valid position", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  for (const [next_height, next_index, expected] of [
    ["1", 1, /does not advance/],
    ["2", 0.5, /next_index/],
  ] as const) {
    const GetStatement = () => createEmptyPage(latest, { has_more: true, next_height, next_index });
    const client = createClient(network, [await network.startNode({ latest }, { GetStatement })]);
    await assert.rejects(client.getStatement({ address }), expected);
  }
});

test("a statement without a header, as releases 1 to 3 send it, is rejected", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const endpoint = await network.startNode({ latest }, { GetStatement: () => ({ latest_height: "99" }) });
  await assert.rejects(createClient(network, [endpoint]).getStatement({ address }), /release before 4/);
});

function refuseEntry(code: string): () => object {
  return () => ({ outcomes: { refusals: [{ code, node_height: "7" }] } });
}

test("a denied transaction goes to the next node", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const denying = await network.startNode({ latest }, { SubmitBatch: refuseEntry("permission_denied") });
  const other = await network.startNode({ latest }, { SubmitBatch: refuseEntry("unknown_asset") });
  const transaction = await signTransaction(transfer, [payer], { genesisHash: network.genesisHash });
  for (const [endpoints, refusalCode] of [
    [[denying], "permission_denied"],
    [[denying, other], "unknown_asset"],
  ] as const)
    await assert.rejects(createClient(network, [...endpoints]).submitTransaction(transaction), {
      refusalCode,
    });
});

test("an inactive feature is reported although a failed node may hold a copy", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const client = createClient(network, [
    await network.startNode({ latest }, { SubmitBatch: () => ({ code: "unavailable" }) }),
    await network.startNode({ latest }, { SubmitBatch: refuseEntry("feature_not_active") }),
  ]);
  const transaction = await client.signTransaction({ ...transfer, reference: "rent" }, [payer]);
  await assert.rejects(client.submitTransaction(transaction), { refusalCode: "feature_not_active" });
});

test("one node cannot falsify an unproven balance while another answers", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const leaf = concatBytes(
    computeBalanceKey(address, 0),
    Uint8Array.of(16),
    encodeUnsigned("amount", 999n, 128),
  );
  const proof = {
    certified_header: encodeBase64(latest.certifiedHeader),
    proof: encodeBase64(concatBytes(new Uint8Array(4), encodeBytes(leaf))),
  };
  const faulty = await network.startNode({ latest }, { GetBalance: () => ({ proof }) });
  const client = createClient(network, [faulty, await network.startNode({ latest })], {
    trustsNodeState: true,
  });
  assert.equal((await client.getBalance(address, 0)).amount, 0n);
  const startFailedNode = () =>
    network.startNode({ latest }, { GetBalance: () => ({ code: "unavailable" }) });
  const failed = [await startFailedNode(), await startFailedNode()];
  const options = { trustsNodeState: true, timeoutMs: 1000 };
  await assert.rejects(createClient(network, [faulty, ...failed], options).getBalance(address, 0));
  await assert.doesNotReject(
    createClient(network, [faulty, ...failed.slice(1)], { trustsNodeState: true }).getBalance(address, 0),
  );
});

test("one node cannot falsify the state that proves a refusal", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const leaf = concatBytes(computeAssetKey(0), Uint8Array.of(1, 0));
  const proof = {
    certified_header: encodeBase64(latest.certifiedHeader),
    proof: encodeBase64(concatBytes(new Uint8Array(4), encodeBytes(leaf))),
  };
  const faulty = await network.startNode({ latest }, { GetState: () => ({ proof }) });
  const pool = createPool(network, [faulty, await network.startNode({ latest })], 60_000, true);
  const { value } = await pool.runWithFailover((node) => fetchState(pool, node, computeAssetKey(0)));
  assert.equal(value, undefined);
});

test("a failed node does not hide that the others deny blocks", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  let statementCount = 0;
  const limited = await network.startNode(
    { latest },
    {
      StreamBlocks: () => ({ code: "permission_denied" }),
      GetStatement: () => (statementCount++, createEmptyPage(latest)),
    },
  );
  const failed = await network.startNode({ latest }, { StreamBlocks: () => ({ code: "unavailable" }) });
  const pool = createPool(network, [limited, failed], 3000);
  await assert.rejects(fetchConsumer(pool, attachPaymentId("rent", transfer, [payer]).current, 7n));
  assert.ok(statementCount > 0);
});

test("the calls that wait for a halted network share a rate of retries", async (context) => {
  const callCount = 60;
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  let requestCount = 0;
  const endpoint = await network.startNode(
    { latest },
    { GetBalance: () => (requestCount++, { code: "unavailable" }) },
  );
  const client = createClient(network, [endpoint], { timeoutMs: 4000 });
  await Promise.all(Array.from({ length: callCount }, () => assert.rejects(client.getBalance(address, 0))));
  assert.ok(requestCount < 6 * callCount, `${requestCount} requests`);
});

test("concurrent proofs of an expiry share their reads", async (context) => {
  const callCount = 20;
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 1, ageMs: 0, signer: network.founder });
  let requestCount = 0;
  const endpoint = await network.startNode(
    { latest },
    { StreamBlocks: () => (requestCount++, { code: "not_found" }) },
  );
  const pool = createPool(network, [endpoint], 20_000);
  await pool.runWithFailover((node) => pool.fetchLatestHeader(node));
  const expiryMs = BigInt(Date.now() - 1000);
  const id = computeTransactionId(
    await signTransaction(transfer, [payer], { genesisHash: network.genesisHash, expiryMs }),
  );
  await Promise.all(
    Array.from({ length: callCount }, () => assert.rejects(findExecutedIds(pool, [id], 0n), /not_found/)),
  );
  assert.ok(requestCount <= 2, `${requestCount} requests`);
});

test("a payer who has held none of a settlement's assets cancels it with another", async () => {
  const stateKeys = [...[0, 1, 2].map(computeAssetKey), computeBalanceKey(address, 2)];
  const readState = async (key: Uint8Array) => stateKeys.find((stored) => equalBytes(stored, key));
  const leg = { from: address, to: address, assetId: 1, amount: 1n };
  const { current } = attachPaymentId("trade", { type: "settlement", legs: [leg, leg] }, [payer]);
  assert.equal(await findCancelAsset(readState, current), 2);
});

test("timeoutMs ends the wait for a signer", { timeout: 20_000 }, async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const client = createClient(network, [await network.startNode({ latest })], { timeoutMs: 100 });
  const stalled = { publicKey: payer.publicKey, signDigest: () => new Promise<Uint8Array>(() => {}) };
  const cancel = { idempotencyKey: `${generateSeries()}:0`, assetId: 0 };
  await assert.rejects(
    client.cancelKey(cancel, [stalled]),
    /OutcomeUnknownError: the signers did not answer/,
  );
});

test("a read outlasts the old header that follows a halt", async (context) => {
  const network = new FakeNetwork(context);
  const node = { latest: await network.certifyBlock({ height: 7, ageMs: 70_000, signer: network.founder }) };
  const GetState = async () => {
    node.latest = await network.certifyBlock({ height: 9, ageMs: 0, signer: network.founder });
    return { code: "unavailable" };
  };
  const client = createClient(network, [await network.startNode(node, { GetState })]);
  assert.equal((await client.getBalance(address, 0)).height, 9n);
});

test("a statement omits the reference that releases 3 and 4 reject", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const GetStatement = (request: object) =>
    "reference" in request ? { code: "invalid_argument" } : createEmptyPage(latest);
  const client = createClient(network, [await network.startNode({ latest }, { GetStatement })]);
  assert.equal((await client.getStatement({ address, reference: "rent" })).next.height, 8n);
});

test("the cancel of a mint reads no balance", async () => {
  const readKeys: Uint8Array[] = [];
  const { current } = attachPaymentId("issue", { ...transfer, type: "mint", assetId: 3 }, [payer]);
  assert.equal(await findCancelAsset(async (key) => void readKeys.push(key), current), 3);
  assert.deepEqual(readKeys, [computeAssetKey(3)]);
});

test("a missing key lookup leaves the outcome of a payment ID unknown", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const client = createClient(network, [await network.startNode({ latest })], {
    attemptTimeoutMs: 60_000,
    timeoutMs: 120_000,
  });
  await assert.rejects(client.payOnce("rent", transfer, [payer]), { refusalCode: "feature_not_active" });
});

test("the refusals of one response share their state reads", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const refusals = Array.from({ length: 10 }, (_, index) => ({
    code: "feature_not_active",
    node_height: "7",
    entry_index: `${index}`,
  }));
  let readCount = 0;
  const node = {
    get latest() {
      readCount++;
      return latest;
    },
  };
  const endpoint = await network.startNode(node, { SubmitBatch: () => ({ outcomes: { refusals } }) });
  const client = createClient(network, [endpoint], { attemptTimeoutMs: 60_000, timeoutMs: 120_000 });
  const transaction = await client.signTransaction({ ...transfer, reference: "rent" }, [payer]);
  for (const outcome of await client.submitBatch(refusals.map(() => transaction)))
    assert.match(`${outcome}`, /feature_not_active/);
  assert.ok(readCount < refusals.length, `readCount is ${readCount}`);
});

test("a batch that times out is sent again in small requests", async (context) => {
  const network = new FakeNetwork(context);
  const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
  const SubmitBatch = ({ transactions }: Record<string, { length: number }>) => {
    if (transactions!.length > 512) return new Promise<object>(() => {});
    const refusals = Array.from(transactions!, (_, index) => ({
      code: "feature_not_active",
      node_height: "7",
      entry_index: `${index}`,
    }));
    return { outcomes: { refusals } };
  };
  const client = createClient(network, [await network.startNode({ latest }, { SubmitBatch })], {
    attemptTimeoutMs: 1000,
    timeoutMs: 30_000,
  });
  const transaction = await client.signTransaction({ ...transfer, reference: "rent" }, [payer]);
  for (const outcome of await client.submitBatch(Array(600).fill(transaction)))
    assert.match(`${outcome}`, /feature_not_active/);
});

test(
  "a fast response makes the small requests of a batch concurrent",
  { timeout: 180_000 },
  async (context) => {
    const network = new FakeNetwork(context);
    const latest = await network.certifyBlock({ height: 7, ageMs: 0, signer: network.founder });
    let reportLastRequest!: () => void;
    const lastRequest = new Promise<void>((resolve) => (reportLastRequest = resolve));
    // Of the three small requests, the second gets its response only once the third has arrived.
    const SubmitBatch = async (request: Record<string, unknown>): Promise<object> => {
      const transactions = request.transactions as string[];
      if (transactions.length > 512) return new Promise<object>(() => {});
      const transaction = Buffer.from(transactions[0]!, "base64");
      if (transaction.includes("final")) reportLastRequest();
      if (!transaction.includes("first")) await lastRequest;
      const refusals = transactions.map((_, index) => ({
        code: "feature_not_active",
        node_height: "7",
        entry_index: `${index}`,
      }));
      return { outcomes: { refusals } };
    };
    const client = createClient(network, [await network.startNode({ latest }, { SubmitBatch })], {
      attemptTimeoutMs: 1000,
      timeoutMs: 30_000,
    });
    const first = await client.signTransaction({ ...transfer, reference: "first" }, [payer]);
    const later = await client.signTransaction({ ...transfer, reference: "later" }, [payer]);
    const final = await client.signTransaction({ ...transfer, reference: "final" }, [payer]);
    // With a constant clock, every response is fast.
    const nowMs = performance.now();
    context.mock.method(performance, "now", () => nowMs);
    for (const outcome of await client.submitBatch([
      ...Array(512).fill(first),
      ...Array(512).fill(later),
      final,
    ]))
      assert.match(`${outcome}`, /feature_not_active/);
  },
);
