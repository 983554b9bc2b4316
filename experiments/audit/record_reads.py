#!/usr/bin/env python3
"""Record raw answers of a devnet without the SDK or min_height: one balance from every validator, and the chain.

Usage: record_reads.py DIRECTORY ADDRESS_OF_ACCOUNT_1 SECONDS URL...

It writes reads.jsonl and chain.json to DIRECTORY. For a fleet, DIRECTORY must hold a client machine's api.crt and client.token.
"""
import base64
import contextlib
import hashlib
import http.client
import json
import pathlib
import random
import ssl
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

READ_INTERVAL_SECONDS = 0.5
HEADER_EXTENSION_OFFSET = 218
REQUEST_ERRORS = (OSError, http.client.HTTPException, ValueError, KeyError)
directory, address, deadline, urls = pathlib.Path(sys.argv[1]), sys.argv[2], time.time() + float(sys.argv[3]), sys.argv[4:]
is_fleet = urls[0].startswith("https:")
tls_context = ssl.create_default_context(cafile=directory / "api.crt") if is_fleet else None
authorization = {"Authorization": "Bearer " + (directory / "client.token").read_text().strip()} if is_fleet else {}


def create_connection(url):
    host = url.partition("//")[2]
    return http.client.HTTPSConnection(host, timeout=3, context=tls_context) if is_fleet else http.client.HTTPConnection(host, timeout=3)


def send_request(connection, method, body, content_type="application/json"):
    connection.request("POST", f"/nerova.v1.LedgerService/{method}", body, {"Content-Type": content_type, **authorization})
    return connection.getresponse()


def call_method(connection, method, **request):
    return json.load(send_request(connection, method, json.dumps(request).encode()))


def record_balances(index):
    connection, reads = create_connection(urls[index]), []
    while (sent_at := time.time()) < deadline:
        read = {"validator": index, "sent_at": sent_at}
        try:
            answer = call_method(connection, "GetBalance", address=address, asset_id=0)
            if "height" in answer:
                header = base64.b64decode(answer["proof"]["certified_header"])
                header_size = HEADER_EXTENSION_OFFSET + 4 + struct.unpack_from(">I", header, HEADER_EXTENSION_OFFSET)[0]
                block_hash = hashlib.sha256(b"\x03" + header[:header_size]).hexdigest()
                read.update(done_at=time.time(), height=int(answer["height"]), amount=int(answer["amount"]), block_hash=block_hash)
            else:
                read["refusal"] = answer["message"]
                if "diverged" in read["refusal"]:
                    read["divergence"] = json.loads(call_method(connection, "GetStatus")["divergence_report"])
        except REQUEST_ERRORS as error:
            read["error"] = repr(error)
            connection.close()
        reads.append(read)
        time.sleep(READ_INTERVAL_SECONDS)
    return reads


def record_chain():
    """Stream ten headers at a time from random validators."""
    chain = {"headers": [], "transitions": []}
    while time.time() < deadline:
        time.sleep(0.1)
        with contextlib.closing(create_connection(random.choice(urls))) as connection, contextlib.suppress(*REQUEST_ERRORS):
            chain["genesis"] = call_method(connection, "GetGenesis")["checkpoint"]
            chain["transitions"] = max(chain["transitions"], call_method(connection, "GetTransitions").get("checkpoints", []), key=len)
            request = json.dumps({"from_height": len(chain["headers"]) + 1, "to_height": len(chain["headers"]) + 10, "headers_only": True}).encode()
            response = send_request(connection, "StreamBlocks", struct.pack(">BI", 0, len(request)) + request, "application/connect+json")
            while len(prefix := response.read(5)) == 5:
                chain["headers"].append(json.loads(response.read(int.from_bytes(prefix[1:])))["certified_header"])
    return chain


with ThreadPoolExecutor(len(urls) + 1) as pool, open(directory / "reads.jsonl", "w") as file:
    recorded_chain = pool.submit(record_chain)
    for validator_reads in pool.map(record_balances, range(len(urls))):
        print("\n".join(map(json.dumps, validator_reads)), file=file)
    (directory / "chain.json").write_text(json.dumps(recorded_chain.result()))
