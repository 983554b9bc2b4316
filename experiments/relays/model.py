"""Monte Carlo model of two-hop dissemination for journal/relay-sampling.md."""

import math
import random

ROUND_TRIP_MS = [
    [1, 65, 75, 90, 160],
    [65, 1, 130, 145, 100],
    [75, 130, 1, 20, 200],
    [90, 145, 20, 1, 200],
    [160, 100, 200, 200, 1],
]
VALIDATOR_COUNT, QUORUM, FAILURE_COUNT = 150, 101, 49
SHARD_OVERHEAD_BYTES = 370
# CPU time to send or to receive one message, and one byte.
MESSAGE_MS, BYTE_MS = 0.14, 1000 / 180e6
TRIAL_COUNT = 400


def compute_shard_ms(size, data_shard_count):
    """Return the CPU time to send or receive one shard of a segment of size bytes."""
    return MESSAGE_MS + (size / data_shard_count + SHARD_OVERHEAD_BYTES) * BYTE_MS


def simulate_quorum_ms(size, relay_count, data_shard_count):
    """Return when QUORUM validators hold data_shard_count shards. Each node sends serially, in random order."""
    shard_ms = compute_shard_ms(size, data_shard_count)
    proposer, *receivers = random.sample(range(VALIDATOR_COUNT), VALIDATOR_COUNT)
    arrivals_ms = {receiver: [] for receiver in receivers}
    for relay_index, relay in enumerate(receivers[:relay_count], 1):
        relay_ms = relay_index * shard_ms + ROUND_TRIP_MS[proposer % 5][relay % 5] / 2
        random.shuffle(receivers)
        for index, receiver in enumerate(receivers, 1):
            arrivals_ms[receiver].append(relay_ms + index * shard_ms + ROUND_TRIP_MS[relay % 5][receiver % 5] / 2)
    return sorted(sorted(times)[data_shard_count - 1] for times in arrivals_ms.values())[QUORUM - 2]


def compute_pull_probability(relay_count, data_shard_count):
    """Return the probability that fewer than data_shard_count relays survive FAILURE_COUNT failures."""
    live_count = VALIDATOR_COUNT - 1
    return sum(
        math.comb(live_count - FAILURE_COUNT, count) * math.comb(FAILURE_COUNT, relay_count - count)
        for count in range(data_shard_count)
    ) / math.comb(live_count, relay_count)


def print_table():
    random.seed(1)
    print("| Size | Code | Mean ms | p99 ms | CPU ms | Pull |")
    for size in (200, 8_000, 32_000, 150_000, 600_000, 2_000_000, 4_000_000):
        for data_shard_count, relay_count in ((1, 5), (2, 8), (4, 12), (6, 16), (10, 24), (12, 24), (15, 32), (34, 64), (80, 128)):
            times = sorted(simulate_quorum_ms(size, relay_count, data_shard_count) for _ in range(TRIAL_COUNT))
            cpu_ms = 2 * relay_count * compute_shard_ms(size, data_shard_count)
            print(
                f"| {size} | {data_shard_count} of {relay_count} | {sum(times) / TRIAL_COUNT:.0f} "
                f"| {times[TRIAL_COUNT * 99 // 100]:.0f} | {cpu_ms:.1f} "
                f"| {compute_pull_probability(relay_count, data_shard_count):.2%} |"
            )


if __name__ == "__main__":
    print_table()
