"""Derives from the observed outages when P3 and P5 apply. It assumes 3 nodes with 3 replicas, and 2 or more venues."""

import itertools
from collections.abc import Iterable

from records import Outage

Interval = tuple[float, float]


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start_s, end_s in sorted(intervals):
        if merged and start_s <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end_s))
        elif start_s < end_s:
            merged.append((start_s, end_s))
    return merged


def intersect_pairs(pairs: Iterable[tuple[Interval, Interval]]) -> list[Interval]:
    return merge_intervals((max(first[0], second[0]), min(first[1], second[1])) for first, second in pairs)


def find_witness(venue: str) -> str:
    return "V01" if venue == "V00" else f"V{int(venue[1:]) - 1:02d}"


class Timeline:
    def __init__(self, outages: list[Outage]) -> None:
        self.outages = outages
        node_outages = [outage for outage in outages if outage.process.startswith("C")]
        certain = [(outage.certain_start_s, outage.certain_end_s) for outage in node_outages]
        self.certain_quorum_losses = intersect_pairs(itertools.combinations(certain, 2))
        # A restarted replica waits for both others, so its outage lasts until all three run.
        degraded = merge_intervals((outage.start_s, outage.end_s) for outage in node_outages)
        possible = [
            (outage.process, (outage.start_s, end_s if outage.is_restart else outage.end_s))
            for outage in node_outages
            for start_s, end_s in degraded
            if start_s <= outage.start_s < end_s
        ]
        self.possible_quorum_losses = intersect_pairs(
            (first, second)
            for (first_node, first), (second_node, second) in itertools.combinations(possible, 2)
            if first_node != second_node
        )

    def list_outages(self, process: str | None, start_s: float, end_s: float) -> list[Outage]:
        return [
            outage
            for outage in self.outages
            if outage.process == process and outage.start_s < end_s and outage.end_s > start_s
        ]

    def list_witness_waits(self, venue: str, start_s: float, end_s: float) -> list[Interval]:
        """The only venue of a group needs its witness while the shard has no quorum, and after its own restart."""
        restarts = [
            (outage.start_s, end_s) for outage in self.list_outages(venue, start_s, end_s) if outage.is_restart
        ]
        outages = [(outage.start_s, outage.end_s) for outage in self.list_outages(find_witness(venue), start_s, end_s)]
        return intersect_pairs(itertools.product(outages, restarts + self.possible_quorum_losses))

    def compute_longest_availability_s(self, venue: str, peers: set[str], start_s: float, end_s: float) -> float:
        """Returns the longest part of a lock's life in which docs/protocol.md says that it can end."""
        peer_quorum_losses = [
            (outage.start_s, end_s if outage.is_restart else outage.end_s)
            for process in peers | {venue}
            for outage in self.list_outages(process, start_s, end_s)
        ]
        blocked = intersect_pairs(itertools.product(peer_quorum_losses, self.possible_quorum_losses))
        if peers == {venue}:
            blocked += self.list_witness_waits(venue, start_s, end_s)
        blocked += [(outage.start_s, outage.end_s) for outage in self.list_outages(venue, start_s, end_s)]
        blocked = merge_intervals([(float("-inf"), start_s), *blocked, (end_s, float("inf"))])
        return max((later[0] - earlier[1] for earlier, later in itertools.pairwise(blocked)), default=0)
