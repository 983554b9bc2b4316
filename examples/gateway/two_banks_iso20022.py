#!/usr/bin/env python3
"""Runs the payments of two_banks.py in ISO 20022: the banks exchange pacs messages, and reconcile their camt.053 statements.

Each bank starts its own gateway on a network of `nerova devnet up`. The command nerova must be on PATH.
"""

import contextlib
import datetime
import json
import subprocess
import tempfile
import time
import uuid
from decimal import Decimal
from pathlib import Path
from xml.etree import ElementTree

from two_banks import ASSET, DemoBank, parse_arguments, require_equal

PAYER_BIC, PAYEE_BIC = "ALFADEFF", "BETAFRPP"
OUTGOING, INCOMING = "/v1/iso20022/outgoing", "/v1/iso20022/incoming"
SETTLEMENT = "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"


def format_time():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def format_agent(name, bic):
    return f"<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>"


def format_message(definition, root, header, transactions):
    header = f"<GrpHdr><MsgId>{uuid.uuid4().hex}</MsgId><CreDtTm>{format_time()}</CreDtTm>{header}</GrpHdr>"
    return f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}"><{root}>{header}{"".join(transactions)}</{root}></Document>'.encode()


def format_transfer(amounts_by_uetr):
    parties = f'<Dbtr><Nm>Acme GmbH</Nm></Dbtr>{format_agent("DbtrAgt", PAYER_BIC)}{format_agent("CdtrAgt", PAYEE_BIC)}<Cdtr><Nm>Zoé Müller</Nm></Cdtr>'
    return format_message("pacs.008.001.08", "FIToFICstmrCdtTrf", f"<NbOfTxs>{len(amounts_by_uetr)}</NbOfTxs>{SETTLEMENT}", (
        f"<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><UETR>{uetr}</UETR></PmtId>"
        f'<IntrBkSttlmAmt Ccy="{ASSET}">{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>{parties}</CdtTrfTxInf>'
        for uetr, amount in amounts_by_uetr.items()))


def format_answer(accepted, rejected):
    return format_message("pacs.002.001.10", "FIToFIPmtStsRpt", format_agent("InstdAgt", PAYER_BIC), [
        f"<TxInfAndSts><OrgnlUETR>{accepted}</OrgnlUETR><TxSts>ACCP</TxSts></TxInfAndSts>",
        f"<TxInfAndSts><OrgnlUETR>{rejected}</OrgnlUETR><TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf></TxInfAndSts>"])


def format_status_request(*uetrs):
    return format_message("pacs.028.001.03", "FIToFIPmtStsReq", format_agent("InstgAgt", PAYER_BIC),
                          (f"<TxInf><OrgnlUETR>{uetr}</OrgnlUETR></TxInf>" for uetr in uetrs))


def format_return(uetr, amount):
    header = f'<NbOfTxs>1</NbOfTxs>{SETTLEMENT}{format_agent("InstgAgt", PAYEE_BIC)}{format_agent("InstdAgt", PAYER_BIC)}'
    return format_message("pacs.004.001.09", "PmtRtr", header, [
        f'<TxInf><RtrId>1</RtrId><OrgnlUETR>{uetr}</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="{ASSET}">{amount}</RtrdIntrBkSttlmAmt>'
        "<RtrRsnInf><Rsn><Cd>MD06</Cd></Rsn></RtrRsnInf></TxInf>"])


def list_statuses(report):
    return [f"{status.findtext('{*}TxSts')} {status.findtext('.//{*}Rsn/{*}Cd', '')}".strip() for status in report.iterfind(".//{*}TxInfAndSts")]


def run_payments(payer, payee):
    """Returns the UETR of the accepted payment."""
    accepted, rejected, expired = (str(uuid.uuid4()) for _ in range(3))
    payer.send(f"{OUTGOING}?duration_ms=6000", format_transfer({expired: "7.00"}))
    transfer = format_transfer({accepted: "100.00", rejected: "50.00"})
    require_equal("the reservation", list_statuses(payer.send(OUTGOING, transfer)), ["ACSP", "ACSP"])
    # A real bank sends the message over its own network, and the payee's bank checks the creditor's account.
    require_equal("the payee's check", list_statuses(payee.send(INCOMING, transfer)), ["ACSP", "ACSP"])
    report = payee.send(OUTGOING, format_answer(accepted, rejected))
    require_equal("the payer's check", list_statuses(payer.send(INCOMING, ElementTree.tostring(report))), ["ACSC", "RJCT AC04"])

    while "ACSP" in (statuses := list_statuses(payer.send(OUTGOING, format_status_request(accepted, rejected, expired)))):
        time.sleep(0.5)
    require_equal("the statuses", statuses, ["ACSC", "RJCT AC04", "RJCT AB05"])
    print("statuses:", ", ".join(statuses))

    payment_return = format_return(accepted, "30.00")
    require_equal("the return", list_statuses(payee.send(OUTGOING, payment_return)), ["ACSC"])
    print("return:", *list_statuses(payer.send(INCOMING, payment_return)))
    return accepted


def reconcile(name, bank, since, uetr, expected_amounts):
    statement = bank.read("/v1/iso20022/camt.053", account=bank.account, asset=ASSET, since=since)
    entries = [(entry.findtext(".//{*}UETR"), Decimal(entry.findtext("{*}Amt")) * (1 if entry.findtext("{*}CdtDbtInd") == "CRDT" else -1))
               for entry in statement.iterfind(".//{*}Ntry")]
    require_equal(f"the entries of {name}", entries, [(uetr, amount) for amount in expected_amounts])
    opening, closing = (Decimal(amount.text) for amount in statement.iterfind(".//{*}Bal/{*}Amt"))
    change = sum(amount for _, amount in entries)
    require_equal(f"the closing balance of {name}", closing, opening + change)
    print(f"{name}: {opening} {'-' if change < 0 else '+'} {abs(change)} = {closing}")


def write_accounts(path, network_directory):
    rows = ["identifier,address"]
    for index, bic in enumerate([PAYER_BIC, PAYEE_BIC]):
        key = json.loads(subprocess.check_output(["nerova", "key", "show", "--json", network_directory / "keys" / f"account-{index}.key"]))
        rows.append(f"{bic},{key['address']}")
    path.write_text("\n".join(rows) + "\n")


def main():
    arguments = parse_arguments(__doc__)
    with tempfile.TemporaryDirectory() as work_directory, contextlib.ExitStack() as cleanup:
        accounts_path = Path(work_directory) / "accounts.csv"
        write_accounts(accounts_path, arguments.network_directory)
        banks = []
        for index in range(2):
            banks.append(DemoBank(arguments.network_directory, index, Path(work_directory), arguments.kill, ["--accounts", accounts_path]))
            cleanup.callback(banks[-1].stop_gateway)
        since = format_time()
        payer, payee = banks
        uetr = run_payments(payer, payee)
        reconcile("payer", payer, since, uetr, [-100, 30])
        reconcile("payee", payee, since, uetr, [100, -30])


if __name__ == "__main__":
    main()
