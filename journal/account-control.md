# Signers, freezes and issuers

## Problem

An address was one key forever. A bank could neither require two people for a payment nor revoke a stolen key, a stolen issuer key minted forever, and governance depended on the key that a validator keeps online. The envelope and the formats of versions 1 to 3 cannot change, and they name the paying account only through the first signer.

## Naming the account

| Option | Result |
|---|---|
| An account field in each format of version 4 | Eight formats change, and a plain transfer needs yet another one. |
| An index from each key to its account | A key could sign for only one account, and each payment needs a further read. |
| One wrapper that names the account | Chosen. It adds 35 bytes, only for the accounts that use it. |

Version 4 replaces the decoder of every older format with one that checks the signers, from the same table that the wrapper uses. A payment checks its idempotency key before its signers. In the other order, a pending copy of a paid payment would report `unauthorized` after a change of keys, which reads as "not paid".

The first implementation appended the key of the signer set to a cancel, which took its key range to be its last key. The vectors failed at once, and the index is now explicit.

The rules do not check that a new signer is a valid curve point, because 16 scalar multiplications would cost far more than the one signature that pays for them. Clients check, as they do for recipients.

## Freezes and pauses

A separate entry for a freeze would be another read in every payment, so the flag is a 33rd byte of the balance. Verifiers of every release ignore what follows the amount. The paused assets are a bitmap in the system state, which is in memory.

The shortest implementation would refuse a write with nonzero debits to a frozen balance. That sum wraps modulo 2^128, so a settlement whose debits add up to exactly 2^128 would pass while it takes funds out. Each payment therefore says which balances it debits, and a vector holds that settlement.

A frozen balance still takes credits. Refusing them would fail the payments of third parties who cannot know about the freeze, and the funds cannot leave anyway.

## Governance keys

We first planned a table from validator to governance key. Finding the validator from the signer lets one validator register another's key as its own, so the transaction has to name its validator in any case. With that, the signer set of the voting key's account does the whole job: it needs no new state and no new command, and it allows a threshold. The cost is that a rotated voting key starts without governance keys. That is also the recovery when a thief of the voting key has named them first.

## Checks

The checker's model has its own code for authority, restrictions and the enactment of proposals. It agrees with the rules on random blocks and on the vectors of every version, and the simulator uses it as its oracle. The mutations `replaced_key_signs_old_formats`, `frozen_balance_pays` and `former_issuer_keeps_asset` were caught at seeds 8, 1 and 8.
