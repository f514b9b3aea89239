"""What each reader printed: it takes nothing back, and ends with every confirmed payment."""

import bisect
import json
import math
from collections import defaultdict

from ...journal import SECOND
from .verdict import Verdict


def judge_readers(seen: Verdict) -> None:
    seen.listings, seen.gaps = {}, {}
    for name, options in seen.r.scenario.readers.items():
        files = sorted(seen.r.folder.glob(f"{name}.*.jsonl"))
        for file in files:
            _judge_reader(seen, file, file == files[-1], "--from" in options)
    for name, (listed, start, last) in seen.listings.items():
        below = ((id, known[0], listed.get(id, last)) for id, known in seen.timing.items() if known[2] > start + SECOND)
        seen.fail(
            "B5",
            "a payment is dated below a past-perfect time from before it was listed",
            (f"{name}: {id[:12]} by {(r - at) // 1000} ms" for id, at, r in below if at < r),
        )


def _judge_reader(seen: Verdict, file, is_last: bool, chose_start: bool) -> None:
    name, past_perfect, start, offset = file.stem, 0, 0, 0
    listed, first, gaps, slow = {}, {}, defaultdict(list), []
    times, sizes = zip(*seen.r.sizes[name] or [(0, 0)])
    steady = not any(name.startswith(node) for node, *_ in seen.net.away)
    relisted, widened = {}, {}
    for line in file.open():
        offset += len(line)
        if not line.endswith("\n"):
            break
        event = json.loads(line)
        kind, id = event["event"], event.get("id")
        if id:
            listed.setdefault(id, past_perfect)
        if kind == "confirmed":
            low, high = event["min"], math.inf if event["max"] is None else event["max"]
            seen.dated(id, event["timestamp"], low, high)
            if id not in first:
                first[id] = low, high
                # It was not yet in the file at this time.
                shown, due = times[max(0, bisect.bisect_left(sizes, offset) - 1)], seen.due.get(id, math.inf)
                if (
                    steady
                    and shown - due > SECOND
                    and seen.is_timed(due)
                    and seen.got.get(id, math.inf) - due <= SECOND
                ):
                    slow.append((shown - due, due))
            elif low < first[id][0] or high > first[id][1]:
                widened.setdefault(id, f"{name}: {id[:12]} from {first[id]} to {low, high}")
        elif id in first:
            relisted.setdefault(id, f"{name}: {line.strip()}")
        elif kind == "past_perfect":
            seen.fail("B5", "past-perfect time went back", [name] * (event["timestamp"] < past_perfect))
            past_perfect = event["timestamp"]
        elif kind == "start":
            start = event["timestamp"]
        elif kind == "gap":
            gaps[event["validator"]].append((event["from"], event["to"]))
        elif kind == "evidence" and event["validator"] not in seen.liars:
            seen.fail("D12", "an honest validator is accused", [line])
        elif kind == "lost":
            seen.looked["listed as lost"] += 1
        elif kind == "dead":
            seen.dead[id] = name
    seen.listings[name] = listed, start, past_perfect
    seen.looked["readers' confirmations"] += len(first)
    seen.fail("B2", "a reader lists a payment as not confirmed after confirming it", relisted.values())
    seen.fail("B3", "a reader widens a range beyond its first", widened.values())
    seen.fail_late("B6", "a reader took over 1 s, though the payer did not", slow)
    seen.fail(
        "B1",
        "a reader confirms what neither the audit nor a receipt does",
        (f"{name}: {id}" for id in first.keys() - seen.final - seen.cheats if seen.log),
    )
    if is_last:
        lacking = seen.final - first.keys()
        since = {id for id in lacking if seen.timing[id][2] > start + SECOND}
        seen.fail(
            "B2",
            "a reader ends without a confirmed payment",
            (
                f"{name}: {id[:12]} of {seen.when(seen.timing[id][0])}, {'never ' * (id not in listed)}listed"
                for id in since
            ),
        )
        seen.fail(
            "B2",
            "a reader given no start lacks all before its own (X5)",
            (f"{name}: {id[:12]}" for id in lacking - since if not chose_start),
        )
        seen.fail(
            "B14",
            "a reader did not reach the end of the load",
            [f"{name} is at {seen.when(past_perfect)}"] * (past_perfect < seen.r.until),
        )
        seen.gaps[name] = gaps, start
