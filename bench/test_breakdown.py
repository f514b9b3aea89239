"""The breakdown's figures, from readings whose answers are known."""

import json
import tempfile
import unittest
from collections import Counter
from pathlib import Path

import breakdown
from usage import Reading, Thread, between


def metrics(quick: int, slow: int) -> str:
    """A validator whose syncs took 1 ms, or else 15 ms."""
    figures = {'bucket{le="0.002"}': quick, 'bucket{le="0.01"}': quick, 'bucket{le="0.02"}': quick + slow}
    totals = {"count": quick + slow, "sum": 0.001 * quick + 0.015 * slow}
    return "".join(f"tallyline_validator_sync_seconds_{name} {it}\n" for name, it in (figures | totals).items())


def two_seconds(stolen: int) -> str:
    """Of a machine with two cores, on which a validator's second thread starts between the readings."""
    old, new = Path("1"), Path("2")
    before = Reading(10, Counter(user=50), Counter(sent=10**6), {old: Thread("validator", "stamp", 10**9, 0)})
    ticks = Counter(user=250, system=30, softirq=10, steal=stolen, idle=160 - stolen)
    threads = {old: Thread("validator", "stamp", 2 * 10**9, 10**9), new: Thread("validator", "check", 4 * 10**8, 0)}
    return json.dumps(between(before, Reading(12, ticks, Counter(sent=9 * 10**6), threads)))


class Breakdown(unittest.TestCase):
    def test_it_counts_only_the_run_and_names_the_slowest_nodes_machine(self) -> None:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            for index, (quick, slow) in enumerate([(100, 0), (100, 0), (0, 100)]):
                (folder / f"validator-{index}.before").write_text(metrics(0, 500))
                (folder / f"validator-{index}.metrics").write_text(metrics(quick, 500 + slow))
                (folder / f"m{index}.usage").write_text(two_seconds(stolen=slow))
            found = breakdown.gather(folder, {f"m{index}": {"nodes": [f"validator-{index}"]} for index in range(3)})
        stage, role = found["stages"]["validator_sync"], found["roles"]["validator"]
        self.assertEqual((stage["p50_ms"], stage["p99_ms"], stage["nodes_mean_ms"]), (1.5, 19.7, [1, 15, 15]))
        self.assertIn("validator-2 (25% stolen, 15% idle", breakdown.markdown(found))
        names = ("cores", "queued_cores", "user_percent", "kernel_percent", "sent_mb_s", "busy_cores")
        self.assertEqual([role[name][0] for name in names], [0.7, 0.5, 50, 10, 4, 1.2])
        self.assertEqual((role["thread"], role["machines"]), ("stamp", 3))
