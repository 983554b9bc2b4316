#!/usr/bin/env python3
"""Takes two banks through an accepted, a rejected, an expired and a returned payment, and reconciles their statements.

Each bank starts its own gateway on a network of `nerova devnet up`. The command nerova must be on PATH.
"""

import argparse
import contextlib
import datetime
import random
import subprocess
import tempfile
import threading
import time
import uuid
from decimal import Decimal
from pathlib import Path

from bank import Bank

ASSET = "EUR"
MAX_KILL_DELAY_SECONDS = 1.0


class DemoBank(Bank):
    """A bank that runs its own gateway, and books the debits and credits of its feed."""

    def __init__(self, network_directory, index, work_directory, kills_gateway, flags=()):
        tokens_path = work_directory / f"clients-{index}.txt"
        token = subprocess.check_output(["nerova", "gateway", "token", "create", "--client-tokens", tokens_path, "core"], text=True)
        super().__init__(None, token.strip())
        self.command = [
            "nerova", "gateway", "--listen-address", "127.0.0.1:0", "--client-tokens", tokens_path,
            "--home", network_directory / f"validator-{index}", "--key", network_directory / "keys" / f"account-{index}.key", *flags,
        ]
        self.kills_gateway = kills_gateway
        self.events = []
        self.start_gateway()

    def start_gateway(self):
        self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE, text=True)
        self.url = self.process.stdout.readline().split()[1]
        self.account = self.process.stdout.readline().split()[1]

    def stop_gateway(self):
        self.process.kill()
        self.process.communicate()

    def send(self, path, body=None):
        if self.kills_gateway:
            # The gateway dies before, while or after it serves the request, and any answer is lost.
            attempt = threading.Thread(target=self.send_once, args=(path, body))
            attempt.start()
            time.sleep(MAX_KILL_DELAY_SECONDS * random.random() ** 3)
            self.stop_gateway()
            attempt.join()
            self.start_gateway()
        return super().send(path, body)

    def wait_for_event(self, event_type, payment_id):
        while True:
            for event in self.events:
                if event["type"] == event_type and event.get("payment_id") == payment_id:
                    return event
            self.events += self.read_events()

    def read_total(self):
        balance = self.read("/v1/balances", account=self.account, asset=ASSET)["balances"][0]
        return Decimal(balance["available"]) + Decimal(balance["held"])


def require_equal(name, actual, expected):
    if actual != expected:
        raise SystemExit(f"{name} is {actual}, expected {expected}")


def reserve(payer, payee, payment_id, amount, duration_ms):
    body = {"from": payer.account, "to": payee.account, "asset": ASSET, "amount": amount, "payment_id": payment_id, "duration_ms": duration_ms}
    return payer.write("/v1/holds", **body)["status"]


def run_payments(payer, payee):
    accepted, rejected, expired, returned = (f"{name}-{uuid.uuid4().hex[:8]}" for name in ("accepted", "rejected", "expired", "returned"))
    reserve(payer, payee, expired, "7.00", 5_000)
    require_equal("the reservation", reserve(payer, payee, accepted, "100.00", 300_000), "reserved")
    require_equal("the reservation", reserve(payer, payee, rejected, "50.00", 300_000), "reserved")

    hold = payee.wait_for_event("hold_reserved", accepted)["hold"]
    outcome = payee.write("/v1/holds/settle", account=payee.account, payer=hold["payer"], payment_id=accepted)
    require_equal("the settlement", outcome["status"], "settled")
    print("accepted:", payer.wait_for_event("debit", accepted)["amount"], ASSET)

    hold = payee.wait_for_event("hold_reserved", rejected)["hold"]
    outcome = payee.write("/v1/holds/reject", account=payee.account, payer=hold["payer"], payment_id=rejected, reason="AC04")
    require_equal("the rejection", outcome["status"], "rejected")
    print("rejected:", payer.wait_for_event("hold_rejected", rejected)["reason"])

    print("expired:", payer.wait_for_event("hold_expired", expired)["hold"]["amount"], ASSET)
    outcome = payee.write("/v1/holds/settle", account=payee.account, payer=payer.account, payment_id=expired)
    require_equal("the late settlement", outcome["status"], "expired")

    body = {"from": payee.account, "to": payer.account, "asset": ASSET, "amount": "30.00", "payment_id": returned}
    require_equal("the return", payee.write("/v1/returns", **body, original_payment_id=accepted, reason="MD06")["status"], "paid")
    payee.wait_for_event("debit", returned)
    print("returned:", payer.wait_for_event("credit", returned)["amount"], ASSET)


def reconcile(name, bank, since, opening, expected_change):
    statement = bank.read("/v1/statement", account=bank.account, asset=ASSET, since=since)
    booked = [event for event in bank.events if event["type"] in ("debit", "credit")]
    require_equal(f"the statement of {name}", statement["entries"], booked)
    require_equal(f"the opening balance of {name}", Decimal(statement["opening_balance"]), opening)
    require_equal(f"the closing balance of {name}", Decimal(statement["closing_balance"]), opening + expected_change)
    print(f"{name}: {statement['opening_balance']} + {statement['credits']} - {statement['debits']} = {statement['closing_balance']}")


def parse_arguments(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("network_directory", type=Path, help="the --directory of `nerova devnet up`")
    parser.add_argument("--kill", action="store_true", help="kill the gateway during every request, and repeat the request")
    return parser.parse_args()


def main():
    arguments = parse_arguments(__doc__)
    with tempfile.TemporaryDirectory() as work_directory, contextlib.ExitStack() as cleanup:
        banks = []
        for index in range(2):
            banks.append(DemoBank(arguments.network_directory, index, Path(work_directory), arguments.kill))
            cleanup.callback(banks[-1].stop_gateway)
            banks[-1].start_feed()
        since = datetime.datetime.now(datetime.timezone.utc).isoformat()
        payer, payee = banks
        payer_opening, payee_opening = payer.read_total(), payee.read_total()
        run_payments(payer, payee)
        reconcile("payer", payer, since, payer_opening, -70)
        reconcile("payee", payee, since, payee_opening, 70)


if __name__ == "__main__":
    main()
