// The files that `nerova receipt verify` reads.
import { concatBytes, encodeBytes, encodeText, encodeUnsigned, Reader } from "./encoding.js";
import { splitReceipt, verifyReceipt } from "./receipt.js";
import { computeTransactionId, readBody } from "./transaction.js";
import type { TrustChain } from "./trust.js";

export interface CommittedTransaction {
  transaction: Uint8Array;
  receipt: { encoded: Uint8Array };
}

/** Verifies each receipt against chain. The file has no asset proofs, so it shows amounts in smallest units. */
export function encodeReceiptFile(entries: readonly CommittedTransaction[], chain: TrustChain): Uint8Array {
  const groups = entries.map(({ transaction, receipt }) => {
    verifyReceipt(receipt.encoded, computeTransactionId(transaction), chain);
    const reader = new Reader(transaction);
    const [, body] = reader.readWithEncoding(() => readBody(reader));
    const { inclusionProof, certifiedHeader } = splitReceipt(receipt.encoded);
    return concatBytes(
      certifiedHeader,
      encodeUnsigned("count", 1, 32),
      body,
      inclusionProof,
      encodeUnsigned("shared path length", 0, 8),
    );
  });
  const chainProof = concatBytes(chain.encodeCheckpoints(), encodeUnsigned("asset count", 0, 32));
  return Buffer.concat([
    encodeText("magic", "nerova-receipts-1\n"),
    ...[chainProof, ...groups, new Uint8Array()].map(encodeBytes),
  ]);
}
