// Nodes that answer from fixed blocks of an empty ledger, whose certificates are real.
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { bytesToHex, concatBytes, encodeList, encodeShort, encodeUnsigned } from "../src/encoding.js";
import { computeHash, createSigner, type Signer } from "../src/keys.js";

const ZERO_HASH = new Uint8Array(32);
const PRECOMMIT = 3;

export interface FakeBlock {
  height: number;
  certifiedHeader: Uint8Array;
  checkpoint: Uint8Array;
}

export interface BlockFields {
  height: number;
  ageMs: number;
  /** The only validator. */
  signer: Signer;
  nextSigner?: Signer;
  /** The encoded result of the only transaction. */
  result?: Uint8Array;
}

type Handler = (request: Record<string, string>) => object | Promise<object>;

export function generateSigner(): Signer {
  return createSigner(randomBytes(32));
}

export function encodeBase64(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("base64");
}

function encodeNumber(value: number, bitCount: 8 | 16 | 32 | 64): Uint8Array {
  return encodeUnsigned("field", value, bitCount);
}

function encodeSet({ publicKey }: Signer): Uint8Array {
  return concatBytes(encodeNumber(1, 32), publicKey, encodeNumber(1, 64), encodeShort("operator", "test"));
}

function encodeHeader({ height, ageMs, signer, nextSigner = signer, result }: BlockFields): Uint8Array {
  return concatBytes(
    encodeNumber(1, 16),
    encodeNumber(1, 16),
    encodeNumber(height, 64),
    encodeNumber(Date.now() - ageMs, 64),
    ZERO_HASH,
    encodeNumber(0, 16),
    encodeNumber(result ? 1 : 0, 32),
    ZERO_HASH,
    result ? computeHash("result", result) : ZERO_HASH,
    computeHash("stateLeaf"),
    computeHash("validatorSet", encodeSet(signer)),
    computeHash("validatorSet", encodeSet(nextSigner)),
    encodeNumber(0, 32),
  );
}

export class FakeNetwork {
  readonly founder = generateSigner();
  readonly #genesisHeader = encodeHeader({ height: 0, ageMs: 86_400_000, signer: this.founder });
  readonly genesisHash = bytesToHex(computeHash("header", this.#genesisHeader));
  readonly genesisCheckpoint = concatBytes(this.#genesisHeader, encodeSet(this.founder));

  constructor(private readonly context: TestContext) {}

  async certifyBlock(fields: BlockFields): Promise<FakeBlock> {
    const { height, signer, nextSigner = signer } = fields;
    const header = encodeHeader(fields);
    const ballot = concatBytes(
      encodeNumber(1, 16),
      encodeNumber(height, 64),
      encodeNumber(0, 32),
      encodeNumber(PRECOMMIT, 8),
      computeHash("header", header),
    );
    const signature = await signer.signDigest(
      computeHash("vote", computeHash("header", this.#genesisHeader), ballot),
    );
    const signatures = encodeList([signature], (bytes) => concatBytes(encodeNumber(0, 16), bytes));
    const certifiedHeader = concatBytes(header, ballot, signatures);
    return { height, certifiedHeader, checkpoint: concatBytes(certifiedHeader, encodeSet(nextSigner)) };
  }

  /** Returns an endpoint. It reads the fields of `node` at each request, and `handlers` replace its methods. */
  async startNode(
    node: { latest: FakeBlock; transitions?: FakeBlock[]; delayMs?: number },
    handlers: Record<string, Handler> = {},
  ): Promise<{ url: string }> {
    const proveState = () => ({
      proof: {
        certified_header: encodeBase64(node.latest.certifiedHeader),
        proof: encodeBase64(new Uint8Array(8)),
      },
    });
    const methods: Record<string, Handler> = {
      GetHeartbeat: () => ({ heartbeat: {} }),
      GetGenesis: () => ({ checkpoint: encodeBase64(this.genesisCheckpoint) }),
      GetTransitions: (request) => ({
        checkpoints: node.transitions
          ?.filter(({ height }) => height > Number(request.after_height))
          .map(({ checkpoint }) => encodeBase64(checkpoint)),
      }),
      GetBalance: proveState,
      GetState: proveState,
      ...handlers,
    };
    const server = createServer(async (request, response) => {
      const handle = methods[request.url!.split("/").at(-1)!];
      const message = await json(request).catch(() => ({}));
      await sleep(node.delayMs ?? 0, undefined, { ref: false });
      if (!handle) return void response.writeHead(404).end();
      const body = await handle(message as Record<string, string>);
      response
        .writeHead("code" in body ? 400 : 200, { "Content-Type": "application/json" })
        .end(JSON.stringify(body));
    }).listen(0, "127.0.0.1");
    await once(server, "listening");
    this.context.after(() => server.close().closeAllConnections());
    return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` };
  }
}
