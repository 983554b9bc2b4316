"""Shared by the scenario generators. Times are in seconds of the trace."""
import random


class ScenarioBuilder:
    def __init__(self, operator_count, seed, time_scale=1):
        self.operator_count, self.generator, self.time_scale = operator_count, random.Random(seed), time_scale
        # validators lists the indexes that faults may target.
        self.powers, self.validators, self.events = [], [], []

    def convert_time(self, second):
        return int(second * self.time_scale * 1000)

    def select_share(self, share, candidates=None):
        """Return random candidates whose power is at most share of the total."""
        candidates = self.validators if candidates is None else candidates
        selected, remaining_power = [], share * sum(self.powers)
        for index in self.generator.sample(candidates, len(candidates)):
            if self.powers[index] <= remaining_power:
                selected.append(index)
                remaining_power -= self.powers[index]
        return sorted(selected)

    def list_others(self, excluded):
        return [index for index in self.validators if index not in excluded]

    def add_event(self, second, action, targets, **fields):
        if targets:
            self.events.append({"at_ms": self.convert_time(second), "action": action, "target": {"validators": targets}, **fields})

    def add_fault(self, second, duration, action, targets, **fields):
        second += self.generator.random()
        self.add_event(second, action, targets, **fields)
        self.add_event(second + duration, {"kill": "start", "pause": "resume"}.get(action, "heal"), targets)

    def add_upgrades(self, second, duration, release, targets):
        operators = sorted({index % self.operator_count for index in targets})
        self.generator.shuffle(operators)
        for position, operator in enumerate(operators):
            members = [index for index in targets if index % self.operator_count == operator]
            self.add_event(second + duration * position / len(operators), "upgrade", members, release=release)

    def add_crash_rollback(self, second, release, targets):
        self.add_event(second, "kill", targets)
        self.add_event(second + 1, "upgrade", targets, release=release)

    def build_scenario(self, genesis_powers, faulty_builds):
        return {
            "validators": len(genesis_powers), "operators": self.operator_count, "power": genesis_powers, "initial_release": 3,
            "activation_delay": round(20 * self.time_scale),
            "byzantine": list(faulty_builds), "initial_binaries": faulty_builds, "events": sorted(self.events, key=lambda event: event["at_ms"]),
        }
