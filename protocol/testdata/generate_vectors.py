"""Create the missing files of vectors/ and check the existing ones. Never overwrite a file."""

import hashlib
import json
import pathlib
import struct

import specification as spec

DIRECTORY = pathlib.Path(__file__).resolve().parent
SEEDS = [hashlib.sha256(b"vector key %d" % index).digest() for index in range(5)]
KEYS = [spec.derive_public_key(seed) for seed in SEEDS]
ADDRESSES = [spec.compute_address(key) for key in KEYS]
GENESIS = hashlib.sha256(b"vector genesis").digest()
# The first two validators hold exactly two thirds of the power.
VALIDATORS = spec.encode_list([spec.encode_validator(key, power, b"bank") for key, power in zip(KEYS, [5, 3, 1, 1, 2])])
TIME_MS = 1_800_000_000_000
PREVOTE, PRECOMMIT, TIMEOUT = 2, 3, 4
ORDER_4_POINT = spec.decode_point(bytes(32))


def generate_addresses():
    for asset, (seed, key, address) in enumerate(zip(SEEDS, KEYS, ADDRESSES)):
        balance_key = spec.compute_balance_key(address, asset)
        yield dict(seed=seed, public_key=key, address=spec.format_address(address), asset=asset, balance_key=balance_key)


def generate_signatures():
    signature = spec.sign_digest(SEEDS[0], GENESIS)
    unreduced = spec.encode_scalar(int.from_bytes(signature[32:], "little") + spec.GROUP_ORDER)
    identity, non_canonical_identity, off_curve = (spec.encode_scalar(y) for y in (1, spec.FIELD_PRIME + 1, 2))
    for name, key, candidate in [
        ("RFC 8032 signature", KEYS[0], signature),
        ("another key", KEYS[1], signature),
        ("s is not reduced", KEYS[0], signature[:32] + unreduced),
        ("R has mixed order", KEYS[0], spec.sign_digest(SEEDS[0], GENESIS, ORDER_4_POINT)),
        ("A and R have small order", identity, bytes(64)),
        ("A has y above the field prime", non_canonical_identity, bytes(64)),
        ("A has x = 0 and the sign bit set", spec.encode_scalar(2**255 + 1), bytes(64)),
        ("R has y above the field prime", identity, non_canonical_identity + bytes(32)),
        ("A is not on the curve", off_curve, bytes(64)),
        ("R is not on the curve", identity, off_curve + bytes(32)),
    ]:
        yield dict(name=name, public_key=key, digest=GENESIS, signature=candidate, is_valid=spec.verify_signature(key, GENESIS, candidate))


def generate_transactions():
    transfer = spec.encode_transfer(ADDRESSES[1], 7, 2**64 + 5)
    legs = [ADDRESSES[0] + transfer, ADDRESSES[1] + spec.encode_transfer(ADDRESSES[0], 0, 2**128 - 1)]
    actions = [
        b"\x01" + spec.encode_validator(KEYS[1], 10, b"bank"),
        b"\x02" + KEYS[1],
        b"\x03" + KEYS[1] + struct.pack(">Q", 11),
        b"\x04" + KEYS[0] + KEYS[1],
        b"\x05" + spec.encode_short(b"EUR") + b"\x02" + ADDRESSES[0],
        b"\x06" + spec.encode_short(b"vectors") + struct.pack(">5Q", 1000, 604_800, 5, 6, 2_592_000_000),
    ]
    for name, version, kind, signer_count, payload in [
        ("transfer", 1, 1, 1, transfer),
        ("mint", 1, 2, 1, transfer),
        ("burn", 1, 3, 1, transfer[32:]),
        ("signal", 1, 4, 1, struct.pack(">Q", 3) + spec.encode_list([struct.pack(">H", 2) + GENESIS])),
        ("propose", 1, 5, 1, spec.encode_list(actions)),
        ("approve", 1, 6, 1, GENESIS),
        ("withdraw", 1, 7, 1, GENESIS),
        ("transfer with a reference", 2, 1, 1, transfer + spec.encode_bytes("Rechnung Zürich".encode())),
        ("settlement", 3, 8, 2, spec.encode_list(legs)),
    ]:
        fields = dict(version=version, kind=kind, genesis=GENESIS, expiry_ms=TIME_MS, nonce=42, seeds=SEEDS[:signer_count], payload=payload)
        transaction_id, encoded = spec.sign_transaction(**fields)
        yield dict(name=name, **fields, id=transaction_id, encoded=encoded)


def generate_votes():
    for vote_type in range(1, 5):
        block_hash = bytes(32) if vote_type == TIMEOUT else ADDRESSES[0]
        ballot = spec.encode_ballot(2, 2**40, 3, vote_type, block_hash)
        digest = spec.compute_hash(spec.VOTE, GENESIS + ballot)
        fields = dict(protocol_version=2, height=2**40, round=3, type=vote_type, block_hash=block_hash)
        encoded = ballot + struct.pack(">H", 1) + spec.sign_digest(SEEDS[1], digest)
        yield dict(genesis=GENESIS, seed=SEEDS[1], validator_index=1, ballot=fields, digest=digest, encoded=encoded)


def encode_header(receipts_root=bytes(32), transaction_count=0, version=3, validators=VALIDATORS):
    validators_hash = spec.compute_hash(spec.VALIDATOR_SET, validators)
    fields = struct.pack(">HHQQ32sHI", version, version, 9, TIME_MS, GENESIS, 1, transaction_count)
    return fields + b"\x01" * 32 + receipts_root + b"\x02" * 32 + 2 * validators_hash + spec.encode_bytes(bytes(4))


def encode_header_ballot(header, version=3, height=9, round_number=1, vote_type=PRECOMMIT):
    return spec.encode_ballot(version, height, round_number, vote_type, spec.compute_hash(spec.HEADER, header))


def sign_entry(index, ballot, genesis=GENESIS, torsion=spec.IDENTITY):
    digest = spec.compute_hash(spec.VOTE, genesis + ballot)
    return struct.pack(">H", index) + spec.sign_digest(SEEDS[index % len(SEEDS)], digest, torsion)


def certify_header(header, indexes=(0, 1, 2), ballot=None, extra_entries=()):
    ballot = ballot or encode_header_ballot(header)
    return header + ballot + spec.encode_list([sign_entry(index, ballot) for index in indexes] + list(extra_entries))


def describe_case(name, is_valid, encoded):
    return dict(name=name, genesis=GENESIS, version=3, validators=VALIDATORS, encoded=encoded, is_valid=is_valid)


def generate_certificates():
    header, old_header = encode_header(), encode_header(version=2)
    ballot, other_ballot = encode_header_ballot(header), encode_header_ballot(encode_header(transaction_count=1))
    for name, is_valid, options in [
        ("smallest quorum", True, {}),
        ("all validators", True, dict(indexes=range(5))),
        ("valid only with the cofactor", True, dict(extra_entries=[sign_entry(3, ballot, torsion=ORDER_4_POINT)])),
        ("exactly two thirds", False, dict(indexes=[0, 1])),
        ("most validators without most power", False, dict(indexes=[1, 2, 3, 4])),
        ("no signature", False, dict(indexes=[])),
        ("quorum only by a repeated signer", False, dict(indexes=[0, 0])),
        ("signers out of order", False, dict(indexes=[1, 0, 2])),
        ("signer outside the set", False, dict(indexes=[0, 1, 2, 5])),
        ("quorum, then arbitrary bytes", False, dict(extra_entries=[struct.pack(">H", 3) + bytes(64)])),
        ("quorum, then a signature for another block", False, dict(extra_entries=[sign_entry(3, other_ballot)])),
        ("quorum, then a signature for another round", False, dict(extra_entries=[sign_entry(3, encode_header_ballot(header, round_number=0))])),
        ("quorum, then a signature for another network", False, dict(extra_entries=[sign_entry(3, ballot, bytes(32))])),
        ("ballot for another block", False, dict(ballot=other_ballot)),
        ("ballot for another height", False, dict(ballot=encode_header_ballot(header, height=8))),
        ("ballot for another version", False, dict(ballot=encode_header_ballot(header, version=2))),
        ("prevotes", False, dict(ballot=encode_header_ballot(header, vote_type=PREVOTE))),
        ("header of another version", False, dict(header=old_header, ballot=encode_header_ballot(old_header, version=2))),
        ("header names another set", False, dict(header=encode_header(validators=b""))),
    ]:
        yield describe_case(name, is_valid, certify_header(**{"header": header, **options}))


def generate_receipts():
    results = [struct.pack(">Q32sB8s", TIME_MS, address, index % 2, address[:8]) for index, address in enumerate(ADDRESSES)]
    leaves = [spec.compute_hash(spec.RESULT, result) for result in results]
    for index, count in [(0, 1), (1, 2), (2, 3), (2, 5), (4, 5)]:
        root, path = spec.build_merkle_proof(leaves[:count], index)
        block, result = certify_header(encode_header(root, count)), results[index]
        for name, is_valid, claimed_result, claimed_index, claimed_path in [
            ("valid", True, result, index, path),
            ("altered code", False, result[:40] + bytes([result[40] ^ 1]) + result[41:], index, path),
            ("another index", False, result, index ^ 1, path),
            ("extra path element", False, result, index, path + [root]),
        ]:
            encoded = claimed_result + struct.pack(">I", claimed_index) + spec.encode_list(claimed_path) + block
            yield describe_case(f"index {index} of {count}: {name}", is_valid, encoded)


def generate_state_proofs():
    for name, value_sizes in [
        ("empty state", []),
        ("one balance", [16]),
        ("leaf of exactly 4,000 bytes", [966] * 4),
        ("4,001 bytes", [966] * 3 + [967]),
        ("one entry above 4,000 bytes among balances", [4100, 16, 32, 16, 32, 16]),
    ]:
        keys = [spec.compute_balance_key(ADDRESSES[0], asset) for asset in range(len(value_sizes) + 1)]
        entries = {key: hashlib.shake_128(key).digest(size) for key, size in zip(keys, value_sizes)}
        proofs = []
        for key in sorted({keys[0], keys[-1]}):
            root, siblings, leaf = spec.build_state_proof(entries, key)
            proofs.append(dict(key=key, value=entries.get(key), encoded=spec.encode_list(siblings) + spec.encode_bytes(leaf)))
        yield dict(name=name, entries=[dict(key=key, value=entries[key]) for key in sorted(entries)], root=root, proofs=proofs)


def check_chain_vectors(path):
    """Recompute the hashes and signatures that the node recorded in the file at `path`."""
    chain = json.loads(path.read_text())
    header = bytes.fromhex(chain["genesis_header"])
    state = {bytes.fromhex(entry["key"]): bytes.fromhex(entry["value"]) for entry in chain["genesis_state"]}
    assert header[122:154] == spec.build_state_proof(state, bytes(32))[0]
    genesis = parent_hash = spec.compute_hash(spec.HEADER, header)
    for block in chain["blocks"]:
        expected = block["expected"]
        if "rejection" in expected:
            continue
        header = bytes.fromhex(expected["header"])
        payload = spec.encode_list([spec.encode_bytes(bytes.fromhex(encoded)) for encoded in block.get("transactions", [])])
        leaves = [spec.compute_hash(spec.RESULT, bytes.fromhex(result)) for result in expected.get("results", [])]
        assert header[20:52] == parent_hash
        assert header[58:122] == spec.compute_hash(spec.PAYLOAD, payload) + spec.build_merkle_proof(leaves, 0)[0]
        parent_hash = spec.compute_hash(spec.HEADER, header)
        ballot = encode_header_ballot(header, int.from_bytes(header[:2], "big"), expected["height"], 0)
        signature = spec.sign_digest(bytes.fromhex(chain["voter_seed"]), spec.compute_hash(spec.VOTE, genesis + ballot))
        assert (expected["block_hash"], expected["precommit_signature"]) == (parent_hash.hex(), signature.hex())


def main():
    for generate in (
        generate_addresses, generate_signatures, generate_transactions, generate_votes,
        generate_certificates, generate_receipts, generate_state_proofs,
    ):
        path = DIRECTORY / "vectors" / (generate.__name__.removeprefix("generate_") + ".json")
        text = json.dumps(list(generate()), indent=1, default=bytes.hex) + "\n"
        if not path.exists():
            path.write_text(text)
        assert path.read_text() == text, f"{path} differs from the generated vectors"
    for path in sorted(DIRECTORY.parents[1].glob("internal/ledger/rules/v*/vectors.json")):
        check_chain_vectors(path)
        print(f"verified {path}")


if __name__ == "__main__":
    main()
