#!/usr/bin/env python3
"""Print a 300 s fault scenario for `nerova devnet run` that upgrades from release 3 to 5.

Usage: generate_scenario.py VALIDATOR_COUNT OPERATOR_COUNT SEED [FAULTY_BUILD...]

Each FAULTY_BUILD adds a validator that no event targets.
"""
import json
import random
import sys

validator_count, operator_count, seed = map(int, sys.argv[1:4])
faulty_builds = dict(enumerate(sys.argv[4:], validator_count))
generator = random.Random(seed)
validators = list(range(validator_count))
powers = [generator.choice([2, 2, 3, 3, 4, 6]) for _ in validators] + [3] * len(faulty_builds)
events = []


def select_share(share, candidates=validators):
    """Return random candidates whose power is at most share of the total."""
    selected, remaining_power = [], share * sum(powers)
    for index in generator.sample(candidates, len(candidates)):
        if powers[index] <= remaining_power:
            selected.append(index)
            remaining_power -= powers[index]
    return sorted(selected)


def list_others(excluded):
    return [index for index in validators if index not in excluded]


def add_event(second, action, targets, **fields):
    if targets:
        events.append({"at_ms": int(second * 1000), "action": action, "target": {"validators": targets}, **fields})


def add_fault(second, duration, action, targets, **fields):
    second += generator.random()
    add_event(second, action, targets, **fields)
    add_event(second + duration, {"kill": "start", "pause": "resume"}.get(action, "heal"), targets)


def add_upgrades(second, duration, release, targets):
    operators = sorted({index % operator_count for index in targets})
    generator.shuffle(operators)
    for position, operator in enumerate(operators):
        members = [index for index in targets if index % operator_count == operator]
        add_event(second + duration * position / len(operators), "upgrade", members, release=release)


def add_crash_rollback(second, release, targets):
    add_event(second, "kill", targets)
    add_event(second + 1, "upgrade", targets, release=release)


# Protocol version 3 on releases 3, 4 and 5.
on_release5 = select_share(0.45)
on_release4 = select_share(0.3, list_others(on_release5))
on_release3 = list_others(on_release5 + on_release4)
add_upgrades(2, 12, 5, on_release5)
add_upgrades(14, 8, 4, on_release4)
add_fault(28, 6, "pause", select_share(0.3))
add_fault(40, 7, "partition", select_share(0.45))
rolled_back = select_share(0.1, on_release5)
add_crash_rollback(53, 4, rolled_back)
add_upgrades(58, 8, 4, on_release3)

# Protocol version 4, from about 90 s, on releases 4 and 5.
restored = select_share(0.15)
add_event(74, "save_disk", restored)
add_fault(84, 8, "partition", select_share(0.25))
add_fault(100, 5, "kill", select_share(0.3))
add_event(118, "restore_disk", restored)
add_upgrades(130, 20, 5, list_others(on_release5) + rolled_back)

# Protocol version 5, from about 165 s. The first kill spans its activation.
restored = select_share(0.15)
add_event(157, "save_disk", restored)
add_fault(162, 9, "kill", select_share(0.25))
muted = select_share(0.2)
add_fault(186, 9, "cut_links", muted, peers={"validators": select_share(0.5, list_others(muted))}, one_way=True)
isolated = select_share(0.32)
add_fault(200, 12, "partition", isolated)
add_fault(201, 6, "pause", isolated)
add_event(221, "restore_disk", restored)
add_event(223, "wipe_disk", select_share(0.06, list_others(restored))[:3])
add_fault(252, 7, "pause", select_share(0.45))
add_fault(274, 3, "kill", validators)

events.sort(key=lambda event: event["at_ms"])
print(json.dumps({
    "validators": len(powers), "operators": operator_count, "power": powers, "initial_release": 3,
    "byzantine": list(faulty_builds), "initial_binaries": faulty_builds, "events": events,
}))
