# Recovery in protocol version 5

## Problem

Two recoveries of version 4 were incomplete. A thief with an issuer's key could mint the largest supply, after which every mint overflowed, even under a new issuer. And rotating a voting key dropped the validator's governance keys, so the online key governed again.

Both fixes need governance to reach an account's state. But a transaction names its state keys in its own bytes, and prefetching, statements and the conservation check all rely on that. The approval that enacts a proposal holds only the proposal's ID.

## Burning a frozen balance

| Option | Assessment |
|---|---|
| The issuer alone may burn a frozen balance | A thief with the issuer's key could then freeze and destroy every balance. |
| The enacting approval burns | Its keys are unknown before execution, and the holder's statement would show no cause of the debit. |
| Governance stores a permit, which the issuer uses | Correct, but the permit needs its own state entry, expiry, withdrawal and bound. |
| **The approved proposal is the permit** | Chosen. It stays open, and each `BurnFrozen` of the issuer consumes one action. |

The issuer's transaction names the holder and the amount, so it is an ordinary burn to statements and to the conservation check. Governance loses nothing by needing the issuer, because it can replace the issuer. A proposal holds only burns or none, since its other actions would have no single moment of enactment.

## Keeping governance keys

| Option | Assessment |
|---|---|
| Copy the signers to the new key's account | Our first design. Nothing on the chain proves possession of the new key, so a rotation to a bank's public key would hand over the bank's account. |
| Keep a copy of the signers in the system state | Changing them needs a new operation, and `set-signers` would silently stop affecting governance. |
| **Keep a reference to the old account** | Chosen. `set-signers`, `account show` and offline signing work unchanged. |

The reference makes a state key depend on the system state. `Context.ReadSigners` reads it without batching, and only for a current validator, so a block cannot cause arbitrary disk reads. Admission reads the same key.

A rotation keeps no reference if the retired key alone could sign for the account. Otherwise the usual rotation, of a validator without governance keys, would leave governance with a key that is about to be destroyed. The cost is that a rotation no longer recovers from lost governance keys; removing and adding the validator does.
