#!/usr/bin/env python3
"""Prints the share of peak.yaml's locks that outlive their TTL, for each overhead between a lock and its CONFIRM."""
import math
import random

TTL_MS, GROUP_COUNT = 50, 100_000


def sample_delay_ms(venue: int, tick_ms: float) -> float:
    median_ms = 4 if venue == 0 else 2 + 6 * (venue - 1) / 38
    delay_ms = min(40, 1 + (median_ms - 1) * math.exp(random.gauss(0, math.log(39 / (median_ms - 1)) / 3.0902)))
    # The wait for a read and the rounding to a tick keep the mean.
    return delay_ms + (random.random() - random.random()) * (tick_ms if venue else min(tick_ms, 1))


def sample_hold_times_ms(tick_ms: float) -> list[float]:
    first_venue = random.randint(1, 39)
    venues = {first_venue} | {0 if random.random() < 0.8 else random.randint(1, 39) for _ in range(random.randint(1, 5))}
    lock_times = {venue: sample_delay_ms(venue, tick_ms) for venue in venues}
    decision_ms = max(lock_ms + sample_delay_ms(venue, tick_ms) for venue, lock_ms in lock_times.items())
    return [decision_ms + sample_delay_ms(venue, tick_ms) - lock_ms for venue, lock_ms in lock_times.items()]


def main() -> None:
    random.seed(1)
    for tick_ms in (0, 2, 4):
        hold_times = [hold_ms for _ in range(GROUP_COUNT) for hold_ms in sample_hold_times_ms(tick_ms)]
        shares = (f"{overhead_ms} ms: {100 * sum(hold_ms + overhead_ms > TTL_MS for hold_ms in hold_times) / len(hold_times):.2f}%"
                  for overhead_ms in (0, 4, 8, 12, 14, 16, 20, 24))
        print(f"tick {tick_ms} ms, mean {sum(hold_times) / len(hold_times):.1f} ms;", ", ".join(shares))


if __name__ == "__main__":
    main()
