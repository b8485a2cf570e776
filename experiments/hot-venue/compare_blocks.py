"""Splits the report.json of a run with -Dalternate=true into the product's and the variant's blocks."""

import json
import sys
from pathlib import Path
from statistics import median
from typing import Any

BLOCK_MS = 2_000
SETTLING_MS = 500


def format_steps(steps: list[dict[str, Any]]) -> str:
    """Formats the outcomes of the timeline steps, and the medians of their latency percentiles."""
    counts = {key: sum(step[key] for step in steps) for key in ("committed", "aborted", "refused")}
    shares = [f"{key}={100 * count / sum(counts.values()):.2f}%" for key, count in counts.items()]
    latencies = [
        f"{key}={median(step['commitLatencyMs'][key] for step in steps):.1f}"
        for key in ("p50", "p99")
    ]
    return " ".join(shares + latencies)


def main() -> None:
    report = json.loads(Path(sys.argv[1]).read_text())
    # With an extra account, the first split by accounts holds the ordinary ones.
    scope = next((split for split in report["splits"] if split["kind"] == "ACCOUNTS"), report)
    steps_by_name: dict[str, list[dict[str, Any]]] = {"product": [], "variant": []}
    for step in scope["timeline"]:
        block, offset_ms = divmod(report["measuredStartMicros"] // 1_000 + step["atMs"], BLOCK_MS)
        if 0 <= step["atMs"] < report["measuredSeconds"] * 1_000 and offset_ms >= SETTLING_MS:
            steps_by_name["variant" if block % 2 else "product"].append(step)
    for name, steps in steps_by_name.items():
        print(name, format_steps(steps))


if __name__ == "__main__":
    main()
