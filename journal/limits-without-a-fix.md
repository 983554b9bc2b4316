# Limits that have no fix

A model listed these limits from the manual. Each is decided here by argument; none was attempted in code unless a link says so.

| Limit | Why no build can remove it |
|---|---|
| A third of the power loses its disks, overrides its fence or runs one key twice | Two quorums overlap in just over a third. If all of those forget or contradict their votes, each side of a partition sees a valid quorum and nothing else. No protocol that stays live with a third absent tolerates that. |
| A retired quorum forges a history for a reader without a checkpoint that meets no correct node | Both histories follow from the genesis by valid certificates. The reader has no other input, so it behaves the same in the case where the forged one is real. |
| After a fork whose signers have left the set on one side, only the other side stops | To the first side, the conflicting certificate is exactly what leaked keys of a retired set produce. Stopping on it would let any such leak halt the network; see [history-comparison.md](history-comparison.md). |
| A quorum shares a defect that conserves money, or that no vector exercises | The quorum's result is the definition of the committed result. A check can only compare with a second implementation, which the shared build does not contain. |
| Byzantine validators claim readiness falsely | A claim is a signature, and cannot prove that its signer will keep running that build. The threshold leaves more than a third of correct power on the new rules, so the lie can halt but not fork. |
| A limited token sees block sizes and the other legs of its settlements | A receipt proves a position in a certified header, which has the transaction count, and the transaction ID is the hash of all legs. Hiding either makes the receipt unverifiable under the frozen encodings. |
| A payment file is cut exactly between rows and has no control total | The result is a valid shorter file, byte for byte. Its rows are paid correctly, and the complete file pays only the rest. |
| Payment IDs are permanent state, and disks fill without archives | Forgetting an ID lets it pay again, and deleting the only copy of a block loses data. A node refuses payments before its disk is full. |
| Headers of version 4 omit some settlements from their count | The count is part of certified block hashes. Version 5 corrects it. |
| Pinned binaries keep their defects | Operators run those exact binaries, and a pin never moves. The mixed-release tests run this build beside them. |
