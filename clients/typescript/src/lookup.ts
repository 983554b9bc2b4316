// Receipts of transactions that were submitted elsewhere.
import { decodeBase64 } from "./api.js";
import { hexToBytes } from "./encoding.js";
import { ApiError, OutcomeUnknownError, requireInRange } from "./errors.js";
import type { NodePool } from "./nodes.js";
import { verifyReceiptMessage, type Receipt } from "./receipt.js";

const TRANSACTION_ID_BYTES = 40;

export async function waitForReceipt(pool: NodePool, transactionId: string): Promise<Receipt> {
  requireInRange(
    "byte length of transactionId",
    hexToBytes(transactionId).length,
    TRANSACTION_ID_BYTES,
    TRANSACTION_ID_BYTES,
  );
  try {
    return await pool.runWithFailover(async (node) => {
      const { outcomes } = await node.callMethod("WaitForReceipts", {
        transaction_ids: [transactionId],
        timeout_ms: pool.attemptTimeoutMs,
      });
      const block = outcomes?.blocks?.[0];
      if (!block?.receipts?.[0]) {
        const code = outcomes?.refusals?.[0]?.code ?? "pending";
        throw new ApiError(
          ["expired", "unknown", "pruned"].includes(code) ? "not_found" : "unavailable",
          `${node.endpoint} reports ${JSON.stringify(code)}`,
        );
      }
      const encodedHeader = decodeBase64(block.certified_header);
      return verifyReceiptMessage(
        block.receipts[0],
        encodedHeader,
        await pool.verifyHeader(node, encodedHeader),
        transactionId,
      );
    });
  } catch (cause) {
    throw new OutcomeUnknownError(`transaction ${transactionId} has no verified receipt: ${cause}`, {
      cause,
    });
  }
}
