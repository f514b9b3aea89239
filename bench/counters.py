"""What a node's /metrics counted during a run. machines.py saves one reading before the load, and one after it."""

import re
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any

#: A metric's line, without `tallyline_`, and its value.
Counts = Counter[str]


def counts(path: Path) -> Counts:
    text = path.read_text() if path.exists() else ""
    found = re.findall(
        r"^(\S+_(?:seconds_sum|seconds_count|seconds_bucket|total)(?:\{.*\})?) (\S+)$", text, re.MULTILINE
    )
    values: dict[str, Any] = {name.removeprefix("tallyline_"): float(value) for name, value in found}
    return Counter(values)


def grown(path: Path) -> Counts:
    """What a node has counted from the load's start. Counts that have fallen are a new process's."""
    after, before = counts(path), counts(path.with_suffix(".before"))
    return after - before if after >= before else after


def quantile_ms(counted: Counts, stage: str, share: float) -> float:
    """The time that this share of a stage's samples did not exceed, interpolated within its bucket."""
    prefix = f'{stage}_seconds_bucket{{le="'
    buckets = sorted(
        (float(name[len(prefix) : -2]), count) for name, count in counted.items() if name.startswith(prefix)
    )
    rank = share * buckets[-1][1]
    (low, below), (high, count) = next(pair for pair in pairwise([(0.0, 0), *buckets]) if pair[1][1] >= rank)
    return round(1000 * (low + (min(high, 2 * low or high) - low) * (rank - below) / (count - below)), 1)
