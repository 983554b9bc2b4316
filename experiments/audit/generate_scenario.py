#!/usr/bin/env python3
"""Print a 300 s fault scenario for `nerova devnet run` that upgrades from release 3 to 5.

Usage: generate_scenario.py VALIDATOR_COUNT OPERATOR_COUNT SEED [FAULTY_BUILD...]

Each FAULTY_BUILD adds a validator that no event targets.
"""
import json
import sys

from scenario_builder import ScenarioBuilder

validator_count, operator_count, seed = map(int, sys.argv[1:4])
faulty_builds = dict(enumerate(sys.argv[4:], validator_count))
builder = ScenarioBuilder(operator_count, seed)
builder.validators = list(range(validator_count))
builder.powers = [builder.generator.choice([2, 2, 3, 3, 4, 6]) for _ in builder.validators] + [3] * len(faulty_builds)

# Protocol version 3 on releases 3, 4 and 5.
on_release5 = builder.select_share(0.45)
on_release4 = builder.select_share(0.3, builder.list_others(on_release5))
on_release3 = builder.list_others(on_release5 + on_release4)
builder.add_upgrades(2, 12, 5, on_release5)
builder.add_upgrades(14, 8, 4, on_release4)
builder.add_fault(28, 6, "pause", builder.select_share(0.3))
builder.add_fault(40, 7, "partition", builder.select_share(0.45))
rolled_back = builder.select_share(0.1, on_release5)
builder.add_crash_rollback(53, 4, rolled_back)
builder.add_upgrades(58, 8, 4, on_release3)

# Protocol version 4, from about 90 s, on releases 4 and 5.
restored = builder.select_share(0.15)
builder.add_event(74, "save_disk", restored)
builder.add_fault(84, 8, "partition", builder.select_share(0.25))
builder.add_fault(100, 5, "kill", builder.select_share(0.3))
builder.add_event(118, "restore_disk", restored)
builder.add_upgrades(130, 20, 5, builder.list_others(on_release5) + rolled_back)

# Protocol version 5, from about 165 s. The first kill spans its activation.
restored = builder.select_share(0.15)
builder.add_event(157, "save_disk", restored)
builder.add_fault(162, 9, "kill", builder.select_share(0.25))
muted = builder.select_share(0.2)
builder.add_fault(186, 9, "cut_links", muted, peers={"validators": builder.select_share(0.5, builder.list_others(muted))}, one_way=True)
isolated = builder.select_share(0.32)
builder.add_fault(200, 12, "partition", isolated)
builder.add_fault(201, 6, "pause", isolated)
builder.add_event(221, "restore_disk", restored)
builder.add_event(223, "wipe_disk", builder.select_share(0.06, builder.list_others(restored))[:3])
builder.add_fault(252, 7, "pause", builder.select_share(0.45))
builder.add_fault(274, 3, "kill", builder.validators)

print(json.dumps(builder.build_scenario(builder.powers, faulty_builds)))
