# Transaction index

## Problem

The index answers two questions. Before every vote: has any of these 40,000 IDs executed? And on request: where is this ID, however old? At 40,000 tx/s, five minutes of validity are 12 million unexpired IDs. A wrong "absent" executes a payment twice. Clients choose the expiry freely, and can choose a few dozen bits of the digest by searching nonces.

Figures come from 8 shared cores at a load average of 9 to 24, one run each. They are CPU time unless stated.

## Unexpired IDs

IDs are grouped into buckets of one second of expiry, so a whole table is dropped at once. `BenchmarkBucket` builds one bucket of 40,000 IDs and produces it in sorted order:

| Option | ns per ID | Bytes per ID | At 12 million IDs |
|---|---|---|---|
| Go map keyed by the full ID, then sort | 764 | 92 | 1.1 GB |
| Go map keyed by a 64-bit hash, then sort | 297 | 30 | 355 MB |
| **Ordered linear probing, 12-byte entries** | 118 | 20 | 240 MB |

Storing a hash in place of the ID gains 2.6x in time and 3.1x in memory by itself. The custom table gains another 2.5x and 1.5x: it is already in hash order, so nothing is sorted, and it accepts equal hashes, which a map does not.

Exactness comes from the log: a matching entry is confirmed against the stored result. With 56 hash bits an absent ID causes a read with probability 2e-10, even if all 12 million IDs share a bucket. A confirmation may use an unchecksummed 40-byte read, but a rejection may not: one flipped bit in the stored ID would turn "executed" into "absent".

The hash is keyed and reads 128 bits of the digest. Over 64 bits, about 2^32 nonces would give a pair that collides under every key, and each such pair costs a 2 MB verified read. A table of 65,536 slots splits in place of growing, so no rehash moves more than 49,153 entries.

## Expired IDs

Only the last option was built. The others were rejected on counts.

| Option | Cost |
|---|---|
| A log-structured merge store | Background goroutines, which the deterministic simulator cannot run; compaction of data that already arrives in order; a second store to keep consistent. |
| One file per bucket | 86,400 files a day and two more fsyncs per block. Longer buckets trade that for pauses: one minute is 29 MB. |
| Each record indexes its own IDs | A look-up reads up to 300 records at 1 s blocks, and any client can cause one. |
| **The expired bucket is written inside the next record** | No extra file or fsync, and 12 bytes on about 260 per transaction. A look-up takes three reads, 34 µs. |

Runs inside records also need no crash protocol and no pruning of their own. Each record names the first bucket that is still pending. That number never decreases and is part of each file name, so a binary search finds a bucket's record.

The first sketch wrote every expired bucket at once. After an outage of five minutes, that is 144 MB in the first block, when the network is most fragile. A record now stops adding runs at 65,536 entries more than it has transactions, so a backlog shrinks with every block. A restart in the middle of a bucket writes that bucket again, under a new key, in place of persisting a cursor.

## Misses and mistakes

- The aim was 100 ns per absent ID. It is met (94 ns) when a block's expiries are close together, and missed (480 ns) when they are uniform over five minutes, presumably because each probe then misses the cache and the TLB. That is 19 ms for a block of 40,000. Lookups now read 64 home slots before they compare any, so that the misses overlap. On a dedicated machine that took uniform expiries from 304 and 409 ns to 141 and 139 ns, and gained nothing for close ones (66 and 88 ns before, 86 and 91 ns after). Insertions are not batched.
- Rebuilding 12 million IDs at start takes 2.0 s, which is most of a 3 s restart budget; the same rate gives 0.15 s at 3,000 tx/s. In a profile, table growth and reading the results are each about a quarter of it. Presized tables and a reused buffer have not been tried.
- The index was expected to dominate `Append`. In a profile of blocks of 40,000 transactions, `Append` takes 22 ms: 10 in `pwrite`, 8 in encoding and checksums, 2 in validation and under 3 in the tables.
- The test that flips a bit in every byte of the files found that the full verification skipped record prefixes in sealed segments, where reads use the footer. It now checks them.

## Costs of the block log and its index

One run before release 5, on 8 shared AMD EPYC cores with ext4, at a load average between 9 and 24. Index figures are CPU time, with 12 million unexpired IDs and files in the page cache.

    go test ./internal/storage/blocklog -run '^$' -bench Index -cpu 2
    go test ./internal/storage/blocklog -run '^$' -bench Append -benchtime 30x

| Operation | Result |
|---|---|
| Append of 3,000 transactions | 2.8 ms elapsed; a plain write and sync of as many bytes takes 1.3 ms |
| Append of 40,000 transactions | 67 ms elapsed, about 22 ms of CPU; plain write and sync 11 ms |
| Memory per unexpired ID | 20 bytes |
| Start | 2.0 s, or 170 ns per unexpired ID |
| Absent ID, expiries within one second | 94 ns |
| Absent ID, expiries spread over five minutes | 480 ns |
| Committed ID: in a batch, alone, after expiry | 350 ns, 11 µs, 34 µs |
