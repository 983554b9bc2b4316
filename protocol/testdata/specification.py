"""A second implementation of docs/specification.md that shares no code with the node.

It is not constant-time: never use it with a real key.
"""

import hashlib
import struct
import zlib

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
IDENTITY = (0, 1)


def add_points(first, second):
    (x1, y1), (x2, y2) = first, second
    product = CURVE_D * x1 * x2 * y1 * y2
    return (
        (x1 * y2 + x2 * y1) * pow(1 + product, -1, FIELD_PRIME) % FIELD_PRIME,
        (y1 * y2 + x1 * x2) * pow(1 - product, -1, FIELD_PRIME) % FIELD_PRIME,
    )


def multiply_point(scalar, point):
    result = IDENTITY
    while scalar:
        if scalar & 1:
            result = add_points(result, point)
        point, scalar = add_points(point, point), scalar >> 1
    return result


def decode_point(encoded):
    """Return the point, or None. Accept non-canonical encodings, as ZIP-215 does."""
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    root = pow(square, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    for x in (root, root * pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME) % FIELD_PRIME):
        if x * x % FIELD_PRIME == square:
            return (x if x % 2 == sign else -x) % FIELD_PRIME, y % FIELD_PRIME
    return None


def encode_scalar(value):
    return value.to_bytes(32, "little")


def encode_point(point):
    return encode_scalar(point[1] | (point[0] & 1) << 255)


BASE_POINT = decode_point(encode_scalar(4 * pow(5, -1, FIELD_PRIME) % FIELD_PRIME))


def hash_to_scalar(data):
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % GROUP_ORDER


def expand_seed(seed):
    digest = hashlib.sha512(seed).digest()
    return int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254, digest[32:]


def derive_public_key(seed):
    return encode_point(multiply_point(expand_seed(seed)[0], BASE_POINT))


def sign_digest(seed, digest, torsion=IDENTITY):
    """Sign as in RFC 8032. A small-order `torsion` is added to R for edge cases."""
    secret, prefix = expand_seed(seed)
    nonce = hash_to_scalar(prefix + digest)
    commitment = encode_point(add_points(multiply_point(nonce, BASE_POINT), torsion))
    challenge = hash_to_scalar(commitment + derive_public_key(seed) + digest)
    return commitment + encode_scalar((nonce + challenge * secret) % GROUP_ORDER)


def verify_signature(public_key, digest, signature):
    key_point, commitment = decode_point(public_key), decode_point(signature[:32])
    response = int.from_bytes(signature[32:], "little")
    if key_point is None or commitment is None or response >= GROUP_ORDER:
        return False
    challenge = hash_to_scalar(signature[:32] + public_key + digest)
    expected = add_points(commitment, multiply_point(challenge, key_point))
    return multiply_point(8 * response, BASE_POINT) == multiply_point(8, expected)


ADDRESS, TRANSACTION, HEADER, PAYLOAD, RESULT, MERKLE_NODE, VOTE, VALIDATOR_SET = range(1, 9)
STATE_KEY, STATE_LEAF, STATE_NODE, STATE_STRIPE = 9, 10, 11, 32


def compute_hash(domain, data):
    return hashlib.sha256(bytes([domain]) + data).digest()


def encode_bytes(data):
    return struct.pack(">I", len(data)) + data


def encode_short(data):
    return bytes([len(data)]) + data


def encode_list(elements):
    return struct.pack(">I", len(elements)) + b"".join(elements)


def compute_address(public_key):
    return compute_hash(ADDRESS, b"\x01" + public_key)


def format_address(address):
    return f"nrv{address.hex()}{zlib.crc32(address):08x}"


def compute_balance_key(address, asset):
    return compute_hash(STATE_KEY, struct.pack(">B32sI", 1, address, asset))


def encode_transfer(recipient, asset, amount):
    return recipient + struct.pack(">I", asset) + amount.to_bytes(16, "big")


def sign_transaction(version, kind, genesis, expiry_ms, nonce, seeds, payload):
    """Return the ID and the encoding of a transaction."""
    body = struct.pack(">HB32sQQB", version, kind, genesis, expiry_ms, nonce, len(seeds))
    body += b"".join(b"\x01" + derive_public_key(seed) for seed in seeds) + encode_bytes(payload)
    digest = compute_hash(TRANSACTION, body)
    return struct.pack(">Q", expiry_ms) + digest, body + b"".join(sign_digest(seed, digest) for seed in seeds)


def encode_validator(public_key, power, operator):
    return public_key + struct.pack(">Q", power) + encode_short(operator)


def encode_ballot(version, height, round_number, vote_type, block_hash):
    return struct.pack(">HQIB32s", version, height, round_number, vote_type, block_hash)


def build_merkle_proof(level, index):
    """Return the root of the leaf hashes in `level` and the path of `index`."""
    path = []
    while len(level) > 1:
        if index ^ 1 < len(level):
            path.append(level[index ^ 1])
        pairs = [level[start : start + 2] for start in range(0, len(level), 2)]
        level = [compute_hash(MERKLE_NODE, b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
        index //= 2
    return (level[0] if level else bytes(32)), path


def encode_leb128(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_leb128(value // 128)


def get_bit(key, index):
    return key[index // 8] >> (7 - index % 8) & 1


def build_state_proof(entries, proven_key, depth=0):
    """Return the root of the dictionary `entries`, and the siblings and leaf of `proven_key`."""
    leaf = b"".join(key + encode_leb128(len(value)) + value for key, value in sorted(entries.items()))
    if len(entries) <= 1 or len(leaf) <= 4000:
        stripe_hashes = [compute_hash(STATE_STRIPE, leaf[start : start + 500]) for start in range(0, len(leaf), 500)]
        return compute_hash(STATE_LEAF, b"".join(stripe_hashes)), [], leaf
    children = [
        build_state_proof({key: value for key, value in entries.items() if get_bit(key, depth) == bit}, proven_key, depth + 1)
        for bit in (0, 1)
    ]
    bit = get_bit(proven_key, depth)
    _, siblings, leaf = children[bit]
    return compute_hash(STATE_NODE, children[0][0] + children[1][0]), [children[1 - bit][0]] + siblings, leaf
