# Payment IDs

## Problem

Release 4 hashed a payment's ID together with its contents, so that a consumed key would prove the contents without any history. Three cases on running nodes showed that this was the wrong trade:

- The same ID with a corrected amount or reference had another key, and was paid again with exit code 0.
- A consumed key proved nothing. Any transaction of the account can carry any key, and the client reported "paid by an earlier transaction" for a payment that nobody had made.
- A settlement with its legs in another order had another key, and another account for that key.

## Options

| Design | Corrected contents | Proof of the contents | Cost |
|---|---|---|---|
| Key from ID and contents (release 4) | Paid twice | None | |
| Series from the ID, index from the contents | Paid twice unless the client reads the range first, which two concurrent clients both pass | 8 bits | |
| Key from the ID; a hash of the contents in the state entry | Conflict | Permanent | A protocol version, and 16 more bytes in a permanent entry of 43 |
| Key from the ID; read the block at the entry's height | Conflict | A receipt, while a node has the block | One block download for a repeated payment |

The last works from protocol version 4 on, against nodes of release 4, and also recovers the receipt that a crashed payer lost. Its price is the status `consumed` when every listed node has pruned the block. That status and `conflict` are errors in the SDKs: a program written for release 4 reads `IsPaid == false` without an error as "try again", and `key_consumed` as "paid".

## Syntax

Merging two IDs gives a visible conflict, but splitting one pays twice. So letter case is ignored, and text with a second spelling is refused: non-ASCII characters, repeated spaces, and what a spreadsheet converts. The rule goes by shape, so `2027-13` is refused like `2027-12`; otherwise a numbering scheme would fail only for some of its IDs. Only English month names are recognized.

## Release 4's keys

The client reads release 4's key for the same ID and contents first. If that key is closed, the payment is signed with it, and the ledger's own `key_consumed` or `key_canceled` leads into the same code as any repetition. That also covers offline transaction files, which have no ID. Returning early would save one transaction, but leave programs written for release 4 without the receipt that they dereference.

## Settlements

A key belongs to the first leg's payer, and the ledger cannot know that a cancel by another payer was meant for it. Under an ID the clients put the lowest debited address first, and a cancel that is given the payment refuses other accounts. Settlements with a plain key keep their order: reordering them would move the key to another account and pay a settlement of release 4 again.
