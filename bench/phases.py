"""A run's waits by phase. A phase lasts from the second in which one fault begins or ends to that of the next."""

import json
import math
from collections import Counter
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def quantiles(histograms: list[Json], begun: int = 0) -> Json:
    """Of the lab's saved histograms together. A quantile is None if it falls among `begun` waits that never ended."""
    counts: Counter[int] = Counter()
    for histogram in histograms:
        counts.update(dict(histogram["buckets"]))
    waits_us, longest_us = sorted(counts), max((histogram["max_us"] for histogram in histograms), default=0)

    def quantile_ms(share: float) -> float | None:
        rank, ranks = math.ceil(share * max(begun, counts.total())), accumulate(counts[wait] for wait in waits_us)
        return next((min(wait, longest_us) / 1000 for wait, reached in zip(waits_us, ranks) if reached >= rank), None)

    return {"ended": counts.total(), "p50_ms": quantile_ms(0.5), "p99_ms": quantile_ms(0.99), "max_ms": quantile_ms(1)}


def phases(folder: Path, start_s: int, seconds: float, faults: list[Json]) -> list[Json]:
    """By when payments were due. Tills and credits count only waits that ended: the whole run's figures show the rest."""
    parts = [json.loads(path.read_text()) for path in folder.glob("load-*.json")]
    fleets, merchants = ([part[kind] for part in parts if kind in part] for kind in ("paid", "sold"))
    edges = {math.floor(fault["at_s"]) for fault in faults}
    edges |= {math.ceil(fault["at_s"] + fault["for_s"]) for fault in faults if fault.get("for_s")}

    def phase(from_s: int, to_s: int) -> Json:
        def within(shards: list[Json]) -> list[Json]:
            return [it for shard in shards for second, it in shard.items() if from_s <= int(second) - start_s < to_s]

        paid = within([fleet["seconds"] for fleet in fleets])
        payer = quantiles([second["waits"] for second in paid], sum(second["due"] for second in paid))
        found: Json = {"from_s": from_s, "to_s": to_s, "payer": payer}
        for who, key in (("till", "heard"), ("credit", "spent")):
            if histograms := within([shard[key].get("waits", {}) for shard in merchants]):
                found[who] = quantiles(histograms)
        return found

    inner = sorted(edge for edge in edges if 0 < edge < seconds)
    return [phase(*span) for span in pairwise([0, *inner, math.ceil(seconds)])] if inner else []
