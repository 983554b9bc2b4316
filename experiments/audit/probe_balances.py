#!/usr/bin/env python3
"""Read one balance from every validator of a local devnet, without the SDK or min_height.

Usage: probe_balances.py RUN_DIRECTORY ADDRESS_OF_ACCOUNT_1 SECONDS > reads.jsonl
"""
import http.client
import json
import pathlib
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

base_ports = json.loads(pathlib.Path(sys.argv[1], "devnet.json").read_text())["base_ports"]
body = json.dumps({"address": sys.argv[2], "asset_id": 0}).encode()
deadline = time.monotonic() + float(sys.argv[3])
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def probe_validator(index):
    url = f"http://127.0.0.1:{base_ports[index] + 2}/nerova.v1.LedgerService/GetBalance"
    reads = []
    while (sent_at := time.monotonic()) < deadline:
        read = {"validator": index, "sent_at": sent_at}
        try:
            with opener.open(urllib.request.Request(url, body, {"Content-Type": "application/json"}), timeout=0.5) as response:
                answer = json.load(response)
            read.update(done_at=time.monotonic(), height=int(answer["height"]), amount=int(answer["amount"]))
        except (OSError, http.client.HTTPException) as error:
            read["error"] = str(error)
        reads.append(read)
        time.sleep(0.2)
    return reads


with ThreadPoolExecutor(len(base_ports)) as pool:
    for validator_reads in pool.map(probe_validator, range(len(base_ports))):
        print("\n".join(map(json.dumps, validator_reads)))
