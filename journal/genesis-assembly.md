# Founders agree on power and totals; descriptors prove only keys

## Problem

Sixty operators must reach the same genesis hash without trusting whoever assembles it.

## Decisions

- **Power is not in the descriptor.** Otherwise each operator would declare its own. A table of power per validator was not enough either, since a second descriptor would double an operator's power. The definition also fixes each operator's validator count.
- **Nothing defaults to the assembling machine.** The time and the protocol version are required. The TOML decoder would apply the local time zone to a time without an offset, which gives a different hash in each region, so such a time is an error.
- **Supply is a control total, not a result.** A truncated export would otherwise assemble without an error. It must be a quoted decimal, because a TOML float rounds.
- **Duplicate rows are errors, not summed.** The external sort sees only hashed keys. Carrying line numbers would add 8 bytes to each entry of about 50, so the file is read a second time, only after a duplicate is found.

## Cost

One run each of `nerova genesis assemble` on a shared EPYC machine:

| Rows | CPU time | Peak memory | Output |
|---|---|---|---|
| 2 million | 8.6 s | 496 MB | 98 MB |
| 20 million | 83 s | 762 MB | 980 MB |

Reading is serial. At this rate 400 GB, or 8 billion rows, would take about 9 hours (extrapolated). A network is founded once, so we did not parallelize it.
