// The JSON form of the API in docs/api.md. The types describe an honest node's
// responses; the client verifies them and treats any exception as that node's failure.
import { ApiError, requireValid } from "./errors.js";

const MAX_RESPONSE_BYTES = 64 << 20;

export interface BlockReceipts {
  certified_header?: string;
  receipts?: { entry_index?: string; result?: string; index?: number; path?: string }[];
}

export interface Refusal {
  entry_index?: string;
  code: string;
  message?: string;
  was_admitted?: boolean;
}

export interface Outcomes {
  blocks?: BlockReceipts[];
  refusals?: Refusal[];
  expiry_proof?: string;
}

interface Responses {
  GetGenesis: { checkpoint?: string };
  GetTransitions: { checkpoints?: string[] };
  GetBalance: { proof?: { proof?: string; certified_header?: string } };
  SubmitBatch: { outcomes?: Outcomes };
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
  ) {}

  async callMethod<Method extends keyof Responses>(
    method: Method,
    request: object,
  ): Promise<Responses[Method]> {
    const response = await fetch(`${this.endpoint}/nerova.v1.LedgerService/${method}`, {
      method: "POST",
      headers: {
        "Content-Type": "application/json",
        ...(this.token && { Authorization: `Bearer ${this.token}` }),
      },
      body: JSON.stringify(request),
      redirect: "error",
      signal: this.signal,
    });
    const body = JSON.parse(await readBody(response));
    if (!response.ok)
      throw new ApiError(body.code, `${method} at ${this.endpoint}: ${JSON.stringify(body.message)}`);
    return body;
  }
}

async function readBody(response: Response): Promise<string> {
  const chunks: Uint8Array[] = [];
  let byteCount = 0;
  for await (const chunk of response.body ?? []) {
    byteCount += chunk.length;
    requireValid(byteCount <= MAX_RESPONSE_BYTES, `response exceeds ${MAX_RESPONSE_BYTES} bytes`);
    chunks.push(chunk);
  }
  return Buffer.concat(chunks).toString();
}
