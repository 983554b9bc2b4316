// The JSON form of the API in docs/api.md. The types describe an honest node's
// responses; the client verifies them and treats any exception as that node's failure.
import { once } from "node:events";
import * as http from "node:http";
import * as https from "node:https";
import { Reader } from "./encoding.js";
import { ApiError, requireValid } from "./errors.js";

const MAX_RESPONSE_BYTES = 64 << 20;
const END_OF_STREAM_FLAG = 2;

// The client has its own agents, because fetch takes these settings only from the whole process.
const AGENT_OPTIONS = {
  keepAlive: true,
  // Closes an idle connection before common proxies do.
  timeout: 30_000,
  // Node.js abandons each address of a host but the last after this time. Its default
  // of 250 ms is below the round trip to another continent.
  autoSelectFamilyAttemptTimeout: 1_000,
};
const [HTTP_AGENT, HTTPS_AGENT] = [new http.Agent(AGENT_OPTIONS), new https.Agent(AGENT_OPTIONS)];

export interface ReceiptMessage {
  entry_index?: string;
  result?: string;
  index?: number;
  path?: string;
}

export interface BlockReceipts {
  certified_header?: string;
  receipts?: ReceiptMessage[];
}

export interface Refusal {
  entry_index?: string;
  code: string;
  message?: string;
  node_height?: string;
  was_admitted?: boolean;
}

export interface Outcomes {
  blocks?: BlockReceipts[];
  refusals?: Refusal[];
  expiry_proof?: string;
}

export interface EncodedBlock {
  certified_header?: string;
  transactions?: string;
  results?: string;
}

export interface Heartbeat {
  interval_ms?: number;
  unavailable_reason?: string;
  degraded_reason?: string;
}

interface Responses {
  GetHeartbeat: { heartbeat?: Heartbeat };
  GetGenesis: { checkpoint?: string };
  GetTransitions: { checkpoints?: string[]; has_more?: boolean };
  GetBalance: { proof?: { proof?: string; certified_header?: string } };
  GetState: Responses["GetBalance"];
  GetKeyStatuses: { statuses?: { proof_index?: number }[]; proofs?: string[]; certified_header?: string };
  GetPaymentStatus: { proofs?: string[]; certified_header?: string };
  GetHold: { proof?: string; certified_header?: string };
  SubmitBatch: { outcomes?: Outcomes };
  WaitForReceipts: Responses["SubmitBatch"];
  GetStatement: {
    blocks?: { certified_header?: string; entries?: { transaction?: string; receipt: ReceiptMessage }[] }[];
    has_more?: boolean;
    next_height?: string;
    next_index?: number;
    earliest_height?: string;
    latest_height?: string;
    latest_certified_header?: string;
  };
}

export function decodeBase64(text = ""): Uint8Array {
  return Buffer.from(text, "base64");
}

/** The calls of one attempt at one node, under a common abort signal. */
export class NodeConnection {
  constructor(
    readonly endpoint: string,
    private readonly token: string | undefined,
    private readonly signal: AbortSignal,
    private readonly reportPartialResponse?: () => void,
  ) {}

  withSignal(signal: AbortSignal): NodeConnection {
    return new NodeConnection(this.endpoint, this.token, signal);
  }

  async callMethod<Method extends keyof Responses>(
    method: Method,
    request: object,
  ): Promise<Responses[Method]> {
    const response = await this.#post(method, "application/json", JSON.stringify(request));
    return JSON.parse(response.toString());
  }

  /** Waits for work that several attempts share, but no longer than this attempt lasts. */
  async waitForSharedWork(work: Promise<unknown>): Promise<void> {
    this.signal.throwIfAborted();
    await Promise.race([work, once(this.signal, "abort")]);
    this.signal.throwIfAborted();
  }

  /** Returns the encoded certified headers of a closed range of heights. */
  async fetchHeaders(fromHeight: bigint, toHeight: bigint): Promise<Uint8Array[]> {
    const blocks = await this.fetchBlocks(fromHeight, toHeight, true);
    return blocks.map((block) => decodeBase64(block.certified_header));
  }

  async fetchBlocks(fromHeight: bigint, toHeight: bigint, headersOnly = false): Promise<EncodedBlock[]> {
    const request = Buffer.from(
      JSON.stringify({ from_height: `${fromHeight}`, to_height: `${toHeight}`, headers_only: headersOnly }),
    );
    // Each message of a Connect stream follows a byte of flags and its 32-bit length.
    const envelope = Buffer.concat([Buffer.alloc(5), request]);
    envelope.writeUInt32BE(request.length, 1);
    const reader = new Reader(await this.#post("StreamBlocks", "application/connect+json", envelope));
    for (const blocks: EncodedBlock[] = []; ;) {
      const isEnd = reader.readNumber(8) === END_OF_STREAM_FLAG;
      const message = JSON.parse(Buffer.from(reader.readFixed(reader.readNumber(32))).toString());
      if (!isEnd) blocks.push(message);
      else if (message.error) throw this.#createError("StreamBlocks", message.error);
      else return blocks;
    }
  }

  async #post(method: string, contentType: string, body: string | Buffer): Promise<Buffer> {
    this.signal.throwIfAborted();
    const url = new URL(`${this.endpoint}/nerova.v1.LedgerService/${method}`);
    const [transport, agent] = url.protocol === "https:" ? [https, HTTPS_AGENT] : [http, HTTP_AGENT];
    const headers = {
      "Content-Type": contentType,
      ...(this.token && { Authorization: `Bearer ${this.token}` }),
    };
    let response: http.IncomingMessage | undefined;
    let responseBody: Buffer;
    try {
      response = await new Promise<http.IncomingMessage>((resolve, reject) =>
        transport
          .request(url, { method: "POST", agent, headers, signal: this.signal }, resolve)
          .on("error", reject)
          .end(body),
      );
      responseBody = await readBody(response);
    } catch (error) {
      if (response && this.signal.aborted) this.reportPartialResponse?.();
      throw this.signal.aborted ? this.signal.reason : error;
    }
    if (response.statusCode === 200) return responseBody;
    if (response.headers["content-type"]?.includes("json"))
      throw this.#createError(method, JSON.parse(responseBody.toString()));
    // A proxy answered, or a release that lacks the method.
    const code = response.statusCode === 404 ? "unimplemented" : "unavailable";
    throw this.#createError(method, { code, message: `HTTP status ${response.statusCode}` });
  }

  #createError(method: string, error: { code: string; message?: string }): ApiError {
    return new ApiError(error.code, `${method} at ${this.endpoint}: ${JSON.stringify(error.message)}`);
  }
}

async function readBody(response: http.IncomingMessage): Promise<Buffer> {
  const chunks: Uint8Array[] = [];
  let byteCount = 0;
  for await (const chunk of response) {
    byteCount += chunk.length;
    requireValid(byteCount <= MAX_RESPONSE_BYTES, `response exceeds ${MAX_RESPONSE_BYTES} bytes`);
    chunks.push(chunk);
  }
  return Buffer.concat(chunks);
}
