# One configuration for each protocol version

## Problem

The version gate covered execution only. Five edits together changed no digest and failed no test: doubling `MaxAssets`, doubling `MaxSignalVersions`, raising the largest block interval, changing the seed of the ranking, and renumbering a message kind. The first three split a network once somebody reaches the limit. The fourth makes two releases wait for different proposers at every height. Vectors cannot close the gap: a chain that reaches 16,384 assets is too large to execute at every start, and the ranking is not executed at all.

## Options

| Option | Verdict |
|---|---|
| More vectors | Finds only limits that a small chain can reach. |
| Pass a version to every decoder | The envelope and header are decoded before their version is known, and clients verify headers of versions that they lack. Every public function of `protocol` would change for limits that cannot differ between versions anyway. |
| A test that lists the constants | Pins them in one repository, but a patched build still signals the right digest. |
| A `rules.Config` value in each definition, a golden file, and the digest over it (chosen) | Execution and the pacemaker read their limits from it. The decoders' constants are copied into it, so changing one changes the golden file of every version. |

An algorithm is not a field, so the file holds samples: six rankings of a fixed set of eight validators, and the encodings of an envelope, header, vote and certificate with a distinct value in every field. For that, the ranking moved from `consensus` down to `ledger/election`. The ranking sample was also computed with release 3's source, and is equal.

## Encoding

The digest hashes the golden file's JSON. A hand-written binary encoding would be the project's usual choice, but its failure is silent: a field that somebody forgets to encode is outside the gate again. With reflection the failure is loud, because renaming a field breaks the golden test. A later field needs `omitzero`, so that released versions keep their bytes.

The digests of versions 1 to 3 are committed on running networks, so only their golden files protect them.

## Not behind the gate

Timeouts are local policy. Releases with different ones lose rounds but agree, and a fix to them must not need an activation. Message kinds belong to the wire protocol, which has its own golden file.
