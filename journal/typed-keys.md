# Typed keys and fresh reads

## A mistyped signer

About one in 16 keys with a wrong digit is a valid point of prime order, and naming it as a signer can lock an account forever.

| Option | Assessment |
|---|---|
| A signature from each new signer | Also detects a wrong but real key. It needs a new format and a round of signing for every change. |
| A checksum in the only text form | Earlier releases could not read new genesis files, descriptors or configurations after a rollback. |
| **A second form, required where a key receives authority** | Chosen. Every parser accepts both, and files keep the plain one. |

No command turns typed digits into the checksummed form, because it would certify the typing error. `key show --public` reads a hardware signer's exported file instead. Validator keys arrive in signed descriptors. A mistyped key in `peer add` admits nobody and can be corrected, so it may stay plain.

## A read after a credit

Each command starts a new client, so behind a load balancer it could read a state from before a receipt that the user had just seen. Passing a minimum height to every call would have touched each of them. The client already never accepts anything older than what it has verified, so `--min-height` only makes it verify one block of that height first.
