#!/usr/bin/env python3
"""Check a client history against the promises without the product's code, and print JSON.

Usage: check_history.py HISTORY [TRACE [READS BLOCKS]]

HISTORY alone may be one machine's part of a fleet run. TRACE needs the whole history, and adds
a replay on a separate ledger. READS is the output of record_reads.py, and BLOCKS that of check_chain.py.
"""
import collections
import json
import sys

# A current node lacks at most one block that is older than the block interval plus 4 s.
MAX_READ_AGE_SECONDS = 5
PROBED_BALANCE = (1, 0)
Record = collections.namedtuple("Record", "line at_ms done_ms outcome code height index block_hash op id payment_line is_resubmitted version error")
violations = collections.defaultdict(list)


def read_lines(path, parse_line=json.loads):
    with open(path) as file:
        return [parse_line(line) for line in file]


def parse_record(line):
    """Share equal strings, so that millions of records fit in memory."""
    return Record._make(sys.intern(value) if isinstance(value, str) else value for value in map(json.loads(line).get, Record._fields))


def check_condition(is_satisfied, kind, evidence):
    if not is_satisfied:
        violations[kind].append(evidence)


def check_receipts(history):
    """Return one receipt for each transaction, in chain order."""
    block_hashes, ids_by_position, receipts = {}, {}, {}
    for record in history:
        if not record.height:
            continue
        line, first = record.line, receipts.setdefault(record.id, record)
        check_condition(block_hashes.setdefault(record.height, record.block_hash) == record.block_hash, "fork", line)
        check_condition(ids_by_position.setdefault((record.height, record.index), record.id) == record.id, "shared_position", line)
        check_condition((first.height, first.index, first.code) == (record.height, record.index, record.code), "duplicate_execution", line)
    for record in history:
        if record.outcome == "refused":
            is_only_copy = not record.is_resubmitted and record.op != "resubmit"
            check_condition(record.id not in receipts or not is_only_copy and record.code != "expired", "false_refusal", record.line)
            check_condition(record.code in ("feature_not_active", "unavailable", "overloaded", "expired"), "unexpected_refusal", record.line)
    return sorted(receipts.values(), key=lambda record: (record.height, record.index))


def check_keys(receipts):
    """Check what even a part of the history shows: the receipts of one key agree on how it was closed."""
    closing_codes = {}
    for record in receipts:
        # A successful resubmission may be a payment or a cancel.
        if not record.payment_line or record.op == "resubmit" and not record.code:
            continue
        previous, code = closing_codes.get(record.payment_line), record.code
        check_condition(code or record.op == "cancel" or not previous, "double_payment", record.line)
        code = code or ("key_canceled" if record.op == "cancel" else "key_consumed")
        check_condition(previous in (None, code), "reopened_key", record.line)
        if code.startswith("key_"):
            closing_codes[record.payment_line] = code


def replay_receipts(receipts, trace):
    """Recompute every result, and return the probed balance after each height that has a receipt."""
    initial_balance = json.loads(trace[0])["initial_balance"]
    balances, closing_codes = collections.defaultdict(lambda: initial_balance), {}
    probed_amounts = {0: balances[PROBED_BALANCE]}
    for record in receipts:
        line, is_cancel = record.line, False
        while "line" in (payment := json.loads(trace[line - 1])):
            line, is_cancel = payment["line"], is_cancel or payment["op"] == "cancel"
        expected = closing_codes.get(line)
        if is_cancel and closing_codes.setdefault(line, "key_canceled") == "key_canceled":
            expected = None
        elif not expected:
            changes = collections.Counter()
            for leg in payment.get("legs", [payment]):
                changes[leg["from"], leg["asset"]] -= int(leg["amount"])
                changes[leg["to"], leg["asset"]] += int(leg["amount"])
            if any(balances[key] + change < 0 for key, change in changes.items()):
                expected = "insufficient_funds"
            else:
                balances.update({key: balances[key] + change for key, change in changes.items()})
                if payment.get("keyed"):
                    closing_codes[line] = "key_consumed"
        check_condition(record.code == expected, "wrong_result", record.line)
        probed_amounts[record.height] = balances[PROBED_BALANCE]
    return probed_amounts


def check_reads(reads, probed_amounts):
    answered = [read for read in reads if "height" in read]
    last_height = max(read["height"] for read in answered)
    seen_at = collections.defaultdict(lambda: float("inf"))
    for read in answered:
        seen_at[read["height"]] = min(seen_at[read["height"]], read["done_at"])
    for height in range(1, last_height + 1):
        probed_amounts.setdefault(height, probed_amounts[height - 1])
        seen_at[last_height - height] = min(seen_at[last_height - height], seen_at[last_height - height + 1])
    ages = [max(0, read["sent_at"] - seen_at[read["height"] + 2]) for read in answered]
    for read, age in zip(answered, ages):
        check_condition(read["amount"] == probed_amounts[read["height"]], "wrong_balance", read)
        check_condition(age <= MAX_READ_AGE_SECONDS, "stale_read", read)
    return {"sent": len(reads), "answered": len(answered), "max_age_of_second_missing_block_s": round(max(ages), 2)}


def check_blocks(blocks, receipts, reads):
    for record in receipts:
        block = blocks.get(record.height)
        check_condition(block and block["block_hash"] == record.block_hash and record.index < block["transaction_count"], "lost_receipt", record.line)
        check_condition(not block or record.version <= block["version"], "inactive_format", record.line)
    for read in reads:
        if read.get("height") in blocks:
            check_condition(blocks[read["height"]]["block_hash"] == read["block_hash"], "fork", read)


def check_divergences(blocks, reads):
    """Check that a validator signs no block from the height of its report until the last read that returned that report."""
    last_report_times = {(read["validator"], read["divergence"]["height"]): read["sent_at"] for read in reads if "divergence" in read}
    for (validator, height), last_time in last_report_times.items():
        last_height = max(read["height"] for read in reads if read.get("done_at", last_time) < last_time)
        for later_height in range(height, last_height + 1):
            check_condition(validator not in blocks[later_height]["signers"], "vote_after_divergence", (validator, later_height))
    return [{"validator": validator, "height": height} for validator, height in last_report_times]


def main():
    history = read_lines(sys.argv[1], parse_record)
    receipts = check_receipts(history)
    check_keys(receipts)
    blocks = {}
    for record in sorted(receipts, key=lambda record: record.done_ms):
        blocks.setdefault(record.height, (record.done_ms, record.block_hash[:16]))
    times = [time_ms for time_ms, _ in blocks.values()]
    summary = {
        "lines": len(history),
        "outcomes": collections.Counter(record.code or record.outcome for record in history),
        "unanswered": collections.Counter(record.error[:160] for record in history if record.error).most_common(3),
        "first_height_by_version": {record.version: record.height for record in reversed(receipts)},
        "last_inactive_ms_by_version": dict(sorted((record.version, record.at_ms) for record in history if record.code == "feature_not_active")),
        "receipt_gaps_ms": {start: end - start for start, end in zip(times, times[1:]) if end - start > 3000},
    }
    if len(sys.argv) == 2:
        summary["blocks"] = blocks
    else:
        probed_amounts = replay_receipts(receipts, read_lines(sys.argv[2], str))
        if len(sys.argv) > 3:
            reads, blocks = read_lines(sys.argv[3]), {block["height"]: block for block in read_lines(sys.argv[4])}
            summary["reads"] = check_reads(reads, probed_amounts)
            check_blocks(blocks, receipts, reads)
            summary["divergences"] = check_divergences(blocks, reads)
    summary["violations"] = {kind: {"count": len(evidence), "first": evidence[:5]} for kind, evidence in violations.items()}
    print(json.dumps(summary))
    return bool(violations)


sys.exit(main())
