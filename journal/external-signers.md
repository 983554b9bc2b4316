# Signing without a plaintext key

## Problem

Every signing command read a PKCS #8 file. A bank keeps payment keys in a token, and pays files of 10,000 rows.

## Options

| Option | Verdict |
|---|---|
| Link a PKCS #11 library | Needs cgo, which ends the static, reproducible build, and does not cover a KMS. Not built. |
| One process per signature | Loads the module and logs in for each row. Not built. |
| The ssh-agent protocol | A standard, but it puts an agent between the CLI and every token or KMS. Not built. |
| One child process per command, with a line per signature | Chosen. The PKCS #11 adapter has 50 lines. |

`--key exec:PROGRAM` is explicit. A descriptor file that names the program would let `key show` on a received file run code.

Encrypted files use age, because Go's standard library cannot read encrypted PKCS #8, and `age` can recover the key without this program.

## Numbers

`nerova transfer --file` on four cores of a busy machine, against one local validator with 1 s blocks, one run each:

| Key | 10 rows | 10,000 | 100,000 |
|---|---|---|---|
| Plaintext | 1.0 s | 1.1 s | 5.6 s |
| age | 2.1 s | 2.1 s | 7.3 s |
| SoftHSM | 1.1 s | 8.0 s | 79 s |

scrypt costs about a second once. SoftHSM behind the adapter costs 0.7 ms per signature.

## Left open

Requests are not pipelined. A remote KMS with a round trip of 20 ms would need 200 s for 10,000 rows. The protocol has ordered responses, so sending ahead needs no change in adapters.
