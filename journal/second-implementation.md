# A second implementation as a test of the specification

## Problem

A bank that does not use Go has only the specification. The Python script that computes the vectors belongs to the same work as the specification, so it cannot show what the text leaves out.

## Method

The TypeScript client was written from `docs/specification*`, `docs/api.md`, the `.proto` schema that it links, and the JSON vectors. No Go or Python source was opened. `docs/devnet.md` served to start the test network, and three `curl` calls and a key file showed what the text did not say (rows 5 and 8).

## Findings

No byte layout was wrong or missing: the encoding, signature, certificate, receipt and proof vectors passed at their first run. The gaps concern what a verifier may conclude, and the JSON envelope. Each is now in the text.

| | Gap | Consequence for an implementer |
|---|---|---|
| 1 | The API page said to sign again after `expired`, and the schema has an `expiry_proof`. Neither said that the proof covers only the time. | One faulty node causes a double payment. The client requires the answer from two endpoints. |
| 2 | A header was committed "if it is the genesis header", and a header of height 0 has no certificate. | Testing the height instead of the hash accepts any state root. |
| 3 | Nothing said that a list of transitions can be incomplete and still verify (set A to B and back). | One node's list makes honest nodes' receipts fail. The client keeps a list per endpoint. |
| 4 | Starting from a later checkpoint also needs the genesis hash. | No vote digest can be computed. |
| 5 | JSON field names, zero values, the form of IDs and the error body were not described. | Protobuf's default JSON mapping uses lowerCamelCase; the node does not. |
| 6 | A batch's receipt was "a canonical Receipt without its CertifiedHeader", but its path has no count. | Concatenating the fields gives an invalid receipt. |
| 7 | Only the execution page, which a signer is told it does not need, implied that an out-of-range action is well-formed. | A signer cannot tell a refusal from a failure result. |
| 8 | "Seed" and the key file format were undefined. | Keys made by the command line cannot be loaded. |
| 9 | The vectors' field names were not explained, and `transactions.json` has payloads only as bytes, not "with its fields". | The test spells out the operations itself. |

Still missing from the vectors: checkpoints and transitions, a forged header of height 0, and invalid state proofs. The client's tests cover transitions on a running network instead.

## Choices

- **Signatures.** The specification requires the cofactor, so the client uses `@noble/curves` in its ZIP-215 mode, not `node:crypto`.
- **`fetch` instead of generated Connect code.** The client needs four unary methods, and generated code would have hidden row 5.
- **`SubmitBatch` also for one transaction.** `Submit` reports a refusal as a protobuf error detail, which has no `expiry_proof`.
- **Sequential failover.** A silent node costs one attempt timeout, 5 s. Hedged requests would shorten that, and were not built.
