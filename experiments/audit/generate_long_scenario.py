#!/usr/bin/env python3
"""Write scenario.json for `nerova devnet run`, and operations.json for send_operations.go.

Usage: generate_long_scenario.py VALIDATOR_COUNT OPERATOR_COUNT SEED TIME_SCALE OUTPUT_DIRECTORY

At TIME_SCALE 1 the trace must last 1,206 s, with three bursts. --filler-balances makes wiped validators
load snapshots. The scenario leaves room for power losses at 320 s, from 740 to 820 s and at 1,170 s.
"""
import json
import pathlib
import sys

from scenario_builder import ScenarioBuilder

FAULTY_BUILDS = [
    "failed-turn", "slow-turn", "empty-turn", "expired-flood", "conflicting-votes",
    "other-block", "stale-version", "withheld-votes", "inactive-format", "disputed-duplicate",
]
validator_count, operator_count, seed = map(int, sys.argv[1:4])
builder = ScenarioBuilder(operator_count, seed, float(sys.argv[4]))
generator, operations = builder.generator, []
faulty_builds = dict(zip(generator.sample(range(1, validator_count - 1), len(FAULTY_BUILDS)), FAULTY_BUILDS))
builder.validators = [index for index in range(validator_count) if index not in faulty_builds]
# The faulty builds hold about 8% of the power.
genesis_powers = [
    len(builder.validators) * 3 if index in faulty_builds else generator.choice([200, 200, 300, 300, 400, 600]) + generator.randrange(10)
    for index in range(validator_count)
]
builder.powers = list(genesis_powers)


def add_power_changes(second, *changes, is_at_activation=False):
    """Enact each of changes, a dict of powers by index, in its own block. Power 0 removes a validator."""
    operations.append({"at_ms": builder.convert_time(second), "power_changes": changes, "is_at_activation": is_at_activation})
    for change in changes:
        for index, power in change.items():
            builder.powers[index] = power


def draw_power_increase(candidates):
    return {index: builder.powers[index] + 50 for index in generator.sample(candidates, 3)}


def add_activation(second, release, outdated):
    """Reach the readiness threshold at second, and return the validators that remain outdated."""
    remaining = builder.select_share(0.06, outdated)
    candidates = [index for index in outdated if index not in remaining]
    generator.shuffle(candidates)
    last_group = []
    while candidates and sum(builder.powers[index] for index in remaining + last_group) < 0.19 * sum(builder.powers):
        last_group.append(candidates.pop())
    builder.add_upgrades(second - 50, 35, release, candidates)
    builder.add_event(second, "upgrade", last_group, release=release)
    return remaining


def add_divergence(second, candidates):
    targets = generator.sample(candidates, 2)
    for index, binary in zip(targets, ["wrong-result", "inflation"]):
        builder.add_event(second, "upgrade", [index], release=5, binary=binary)
    operations.append({"at_ms": builder.convert_time(second + 20), "diverging_validators": targets})
    builder.add_crash_rollback(second + 30, 5, targets)
    builder.add_event(second + 40, "repair", targets)


# Protocol version 3 on releases 3, 4 and 5. The first burst is at 201 s.
on_release5 = builder.select_share(0.37)
on_release4 = builder.select_share(0.25, builder.list_others(on_release5))
on_release3 = builder.list_others(on_release5 + on_release4)
builder.add_upgrades(5, 60, 5, on_release5)
builder.add_upgrades(65, 40, 4, on_release4)
builder.add_fault(120, 10, "pause", builder.select_share(0.24))
builder.add_fault(140, 8, "partition", builder.select_share(0.45))
removed = [on_release4[0], on_release5[0]]
add_power_changes(160, dict.fromkeys(removed, 0) | draw_power_increase(builder.list_others(removed)))
builder.add_fault(230, 10, "kill", builder.select_share(0.2))
rolled_back = builder.select_share(0.1, on_release5)
builder.add_crash_rollback(255, 4, rolled_back)
on_release5 = [index for index in on_release5 if index not in rolled_back]
builder.add_event(265, "wipe_disk", [min(group[1:] or group, key=builder.powers.__getitem__) for group in (on_release3, on_release4, on_release5)])

# Protocol version 4, from about 428 s. The second burst is at 603 s.
on_release3 = add_activation(400, 4, on_release3)
builder.add_fault(420, 16, "partition", builder.select_share(0.15))
add_power_changes(380, {index: genesis_powers[index] for index in removed}, draw_power_increase(builder.list_others(removed + on_release3)), is_at_activation=True)
builder.add_event(470, "upgrade", on_release3, release=4)
add_divergence(480, on_release5)
restored = builder.select_share(0.12)
builder.add_event(550, "save_disk", restored)
builder.add_event(575, "restore_disk", restored)
builder.add_fault(630, 12, "partition", builder.select_share(0.24))
restored = builder.select_share(0.12)
builder.add_event(655, "save_disk", restored)

# Protocol version 5, from about 748 s.
on_release4 = add_activation(720, 5, builder.list_others(on_release5))
removed = builder.list_others(removed + on_release4)[1:2]
add_power_changes(700, dict.fromkeys(removed, 0), draw_power_increase(builder.list_others(removed + on_release4)), is_at_activation=True)
builder.add_event(840, "upgrade", on_release4, release=5)
builder.add_event(845, "restore_disk", restored)
# The checker compares the last validator's whole state with its model.
wiped = builder.validators[-2:]
builder.add_event(860, "wipe_disk", wiped)
builder.add_fault(865, 2, "kill", wiped[1:])
add_divergence(880, builder.list_others(wiped + removed))

# A quorum that needs each of its members, two of which are slow. The third burst is at 1,005 s.
slow_members = generator.sample(builder.list_others(removed), 2)
for index, binary in zip(slow_members, ["slow-disk-5", "half-core-5"]):
    builder.add_event(945, "upgrade", [index], release=5, binary=binary)
tolerated_power = (sum(builder.powers) - 1) // 3 - sum(builder.powers[index] for index in faulty_builds)
builder.add_fault(965, 95, "kill", list(faulty_builds) + builder.select_share(tolerated_power / sum(builder.powers), builder.list_others(slow_members)))
add_power_changes(1075, {index: genesis_powers[index] for index in removed})
builder.add_event(1100, "upgrade", slow_members, release=5)

cut_senders = builder.select_share(0.2)
builder.add_fault(1110, 10, "cut_links", cut_senders, peers={"validators": builder.select_share(0.5, builder.list_others(cut_senders))}, one_way=True)
isolated = builder.select_share(0.24)
builder.add_fault(1128, 12, "partition", isolated)
builder.add_fault(1129, 6, "pause", isolated)
builder.add_fault(1150, 7, "pause", builder.select_share(0.45))

pathlib.Path(sys.argv[5], "scenario.json").write_text(json.dumps(builder.build_scenario(genesis_powers, faulty_builds)))
pathlib.Path(sys.argv[5], "operations.json").write_text(json.dumps(operations))
