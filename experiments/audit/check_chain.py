#!/usr/bin/env python3
"""Verify the chain.json of record_reads.py by the specification alone, and print one JSON line per block.

Usage: check_chain.py CHAIN > blocks.jsonl

It needs the package cryptography. Signers and proposers are printed as indexes of the genesis set.
"""
import base64
import collections
import hashlib
import io
import json
import struct
import sys

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

Header = collections.namedtuple("Header", """version next_version height time_ms parent_hash proposer_index transaction_count
    payload_hash receipts_root state_root validators_hash next_validators_hash hash""")
HEADER_DOMAIN, VOTE_DOMAIN, VALIDATORS_DOMAIN, PRECOMMIT, NO_PROPOSER = 3, 7, 8, 3, 0xFFFF


def compute_hash(domain, data):
    return hashlib.sha256(bytes([domain]) + data).digest()


def read_fields(stream, layout):
    return struct.unpack(">" + layout, stream.read(struct.calcsize(">" + layout)))


def decode_certified_header(text):
    """Return the header, the ballot's bytes, the signatures and the remaining bytes."""
    stream = io.BytesIO(base64.b64decode(text))
    *fields, extension_size = read_fields(stream, "HHQQ32sHI32s32s32s32s32sI")
    stream.read(extension_size)
    header = Header(*fields, compute_hash(HEADER_DOMAIN, stream.getvalue()[:stream.tell()]))
    ballot, signature_count = read_fields(stream, "47sI") if header.height else (b"", 0)
    return header, ballot, [read_fields(stream, "H64s") for _ in range(signature_count)], stream.read()


def decode_validators(data):
    stream, validators = io.BytesIO(data), []
    for _ in range(*read_fields(stream, "I")):
        key, power, operator_size = read_fields(stream, "32sQB")
        stream.read(operator_size)
        validators.append((key, power))
    return validators


def main():
    with open(sys.argv[1]) as file:
        chain = json.load(file)
    assert chain["headers"], "the record has no header"
    encoded_sets = [decode_certified_header(checkpoint)[3] for checkpoint in [chain["genesis"], *chain["transitions"]]]
    sets_by_hash = {compute_hash(VALIDATORS_DOMAIN, data): decode_validators(data) for data in encoded_sets}
    parent = genesis = decode_certified_header(chain["genesis"])[0]
    genesis_indexes = {key: index for index, (key, _) in enumerate(sets_by_hash[genesis.validators_hash])}
    for header, ballot, signatures, _ in map(decode_certified_header, chain["headers"]):
        assert (header.height, header.parent_hash) == (parent.height + 1, parent.hash), f"height {header.height} does not follow its parent"
        assert (header.version, header.validators_hash) == (parent.next_version, parent.next_validators_hash), f"height {header.height} is not eligible"
        version, height, round_number, vote_type, block_hash = struct.unpack(">HQIB32s", ballot)
        assert (version, height, vote_type, block_hash) == (header.version, header.height, PRECOMMIT, header.hash), f"height {header.height} has another block's ballot"
        validators, signer_powers = sets_by_hash[header.validators_hash], {}
        for index, signature in signatures:
            key, signer_powers[key] = validators[index]
            Ed25519PublicKey.from_public_bytes(key).verify(signature, compute_hash(VOTE_DOMAIN, genesis.hash + ballot))
        assert 3 * sum(signer_powers.values()) > 2 * sum(power for _, power in validators), f"height {header.height} has no quorum"
        print(json.dumps({
            "height": height, "block_hash": block_hash.hex(), "version": version, "round": round_number, "time_ms": header.time_ms,
            "transaction_count": header.transaction_count, "validator_count": len(validators), "validators_hash": header.validators_hash.hex(),
            "proposer": None if header.proposer_index == NO_PROPOSER else genesis_indexes[validators[header.proposer_index][0]],
            "signers": [genesis_indexes[key] for key in signer_powers],
        }))
        parent = header


main()
