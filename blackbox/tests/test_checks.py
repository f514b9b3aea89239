"""Every check can fail: a real record is spoiled in a different way for each. So can every exemption count.

It records seven networks side by side, with the programs in $PROGRAMS or else target/release.
"""

import copy
import os
import shutil
import tempfile
import unittest
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

from .. import local
from ..check import EXEMPTIONS, SLOW, History
from ..check.registry import checks_of
from ..local.scenarios import SCENARIOS, SMALLEST
from ..rig import PROGRAMS
from .spoilers import SPOILERS
from .spoiling import FORK, find_and_spoil

RECORDED = {name: SCENARIOS[name] for name in ("amendments", "splits-and-liars", "checkouts", "orders", "new-keys")}
RECORDED |= {"smallest": SMALLEST, "closed": replace(SMALLEST, extras=(), is_closed=True)}
CHECKS = checks_of(History)
# A network's load comes on a schedule and takes up to five cores. Twice that is left for a host that withholds time.
AT_ONCE = max(1, len(os.sched_getaffinity(0)) // 10)


def record_and_spoil(scenario: str) -> tuple[dict, list[str]]:
    """The findings in the true record, and the spoilers that went uncaught. One with a wrong answer is kept."""
    folder = Path(tempfile.mkdtemp(prefix="blackbox-")) / scenario
    local.run(RECORDED[scenario], folder, PROGRAMS, seed=1)
    true = History(folder)
    # Only the small record's spoilers change proofs and logs. For it, just the verified signatures are remembered.
    assert (copy.deepcopy(true) if scenario == "smallest" else true).confirmed
    found, uncaught = find_and_spoil(scenario, true, [*CHECKS, *EXEMPTIONS])
    if any(found[name] for name, check in CHECKS.items() if check.failure != SLOW):
        print(f"The record is in {folder}", flush=True)
    else:
        shutil.rmtree(folder.parent)
    return found, uncaught


class EveryCheckCanFail(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        local.build_sdk()
        with ProcessPoolExecutor(AT_ONCE, FORK) as pool:
            results = dict(zip(RECORDED, pool.map(record_and_spoil, RECORDED)))
        cls.true = {scenario: found for scenario, (found, _) in results.items()}
        cls.uncaught = [spoiler for _, uncaught in results.values() for spoiler in uncaught]

    def test_no_check_is_left_out(self):
        self.assertEqual({check for check, scenario, _ in SPOILERS if scenario in RECORDED}, {*CHECKS, *EXEMPTIONS})

    def test_the_true_records_have_no_wrong_answer(self):
        for scenario, findings in self.true.items():
            for name in (name for name, check in CHECKS.items() if check.failure != SLOW):
                with self.subTest(f"{scenario}: {name}"):
                    self.assertEqual(sorted(findings[name])[:3], [])

    def test_each_spoiled_record_has_a_new_finding(self):
        self.assertFalse(self.uncaught, "\n".join(self.uncaught))
