#!/usr/bin/env python3
"""Print a scenario of random faults for five validators of one operator.

Usage: generate_scenario.py DURATION_SECONDS SEED

Validator 0 is never wiped, because the checker needs one complete block log.
"""
import json
import random
import sys

VALIDATORS = list(range(5))
RECOVERIES = {"kill": "start", "pause": "resume", "partition": "heal"}

duration, seed = map(int, sys.argv[1:3])
generator = random.Random(seed)
events: list[dict] = []


def add_event(second: float, action: str, targets: list[int], **fields: int) -> None:
    events.append({"at_ms": int(second * 1000), "action": action, "target": {"validators": targets}, **fields})


second = 20.0
while second < duration - 60:
    action = generator.choice([*RECOVERIES] * 4 + ["upgrade"] * 2 + ["wipe_disk"])
    if action == "wipe_disk":
        add_event(second, action, generator.sample(VALIDATORS[1:], 1))
        second += 60
    elif action == "upgrade":
        add_event(second, action, generator.sample(VALIDATORS, 1), release=5)
    else:
        targets = generator.sample(VALIDATORS, generator.choice([1] * 8 + [2, 4]))
        add_event(second, action, targets)
        second += generator.uniform(1, 20)
        add_event(second, RECOVERIES[action], targets)
    second += generator.uniform(20, 70)
print(json.dumps({"validators": len(VALIDATORS), "operators": 1, "initial_release": 5, "events": events}))
