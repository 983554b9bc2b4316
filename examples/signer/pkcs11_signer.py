#!/usr/bin/python3
"""External signer for an Ed25519 key in a PKCS #11 token; see docs/keys.md."""

import argparse
import getpass
import pathlib
import sys

import PyKCS11

PUBLIC_KEY_SIZE = 32


def select_single(matches, description):
    if len(matches) != 1:
        sys.exit(f"pkcs11_signer: found {len(matches)} {description}, expected 1")
    return matches[0]


def serve_signatures(options):
    library = PyKCS11.PyKCS11Lib()
    library.load(options.module)
    slots = [slot for slot in library.getSlotList(tokenPresent=True) if library.getTokenInfo(slot).label.strip() == options.token]
    session = library.openSession(select_single(slots, f"tokens with label {options.token!r}"))
    session.login(options.pin_file.read_text("utf-8-sig").rstrip("\r\n") if options.pin_file else getpass.getpass(f"PIN of {options.token}: "))
    public_key, private_key = (
        select_single(
            session.findObjects([(PyKCS11.CKA_CLASS, key_class), (PyKCS11.CKA_KEY_TYPE, PyKCS11.CKK_EC_EDWARDS), (PyKCS11.CKA_LABEL, options.key)]),
            f"Ed25519 keys with label {options.key!r}",
        )
        for key_class in (PyKCS11.CKO_PUBLIC_KEY, PyKCS11.CKO_PRIVATE_KEY)
    )
    # The point may follow the header of a DER octet string.
    [point] = session.getAttributeValue(public_key, [PyKCS11.CKA_EC_POINT])
    print(bytes(point[-PUBLIC_KEY_SIZE:]).hex(), flush=True)
    mechanism = PyKCS11.Mechanism(PyKCS11.CKM_EDDSA)
    for line in sys.stdin:
        print(bytes(session.sign(private_key, bytes.fromhex(line), mechanism)).hex(), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--module", required=True, help="path of the token's PKCS #11 library")
    parser.add_argument("--token", required=True, help="label of the token")
    parser.add_argument("--key", required=True, help="label of the key pair")
    parser.add_argument("--pin-file", type=pathlib.Path, help="file with the user PIN (default: prompt)")
    try:
        serve_signatures(parser.parse_args())
    except (PyKCS11.PyKCS11Error, OSError) as error:
        sys.exit(f"pkcs11_signer: {error}")
