"""Every check can fail: a real record is spoiled in a different way for each. So can every exemption count.

It records three networks, with the programs in $TALLYLINE_BIN or else target/release.
"""

import copy
import gc
import multiprocessing
import os
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .. import local
from ..check import CHECKS, EXEMPTIONS, SLOW, History
from ..local.scenarios import SCENARIOS, SMALLEST
from .spoilers import SPOILERS

RECORDED = {"smallest": SMALLEST} | {name: SCENARIOS[name] for name in ("amendments", "checkouts")}
FINDERS = {name: check.run for name, check in CHECKS.items()} | EXEMPTIONS
TRUE: dict[str, History] = {}
AT_ONCE = max(1, os.cpu_count() // 8)


def record(name: str) -> History:
    with tempfile.TemporaryDirectory() as folder:
        programs = Path(os.environ.get("TALLYLINE_BIN", "target/release")).resolve()
        local.run(RECORDED[name], Path(folder) / name, programs, seed=1)
        return History(Path(folder) / name)


def find(scenario: str, names: list[str], spoil=lambda _: None) -> dict[str, set[str]]:
    spoil(TRUE[scenario])
    return {name: set(FINDERS[name](TRUE[scenario])) for name in names}


class EveryCheckCanFail(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        with ThreadPoolExecutor(AT_ONCE) as pool:
            TRUE.update(zip(RECORDED, pool.map(record, RECORDED)))
        # The spoilers of the larger records change no proof or log, so those are verified only once.
        assert TRUE["amendments"].confirmed and TRUE["checkouts"].confirmed
        # Those of the small one do, and so only the signatures that a copy of it has verified are remembered.
        assert copy.deepcopy(TRUE["smallest"]).confirmed
        gc.freeze()
        # Each in a new process, which has its own copy of the records.
        with multiprocessing.get_context("fork").Pool(2 * AT_ONCE, maxtasksperchild=1) as pool:
            true = {scenario: pool.apply_async(find, (scenario, list(FINDERS))) for scenario in RECORDED}
            spoiled = [pool.apply_async(find, (scenario, [name], spoil)) for name, scenario, spoil in SPOILERS]
            pool.close()
            pool.join()
        cls.true, cls.spoiled = {scenario: found.get() for scenario, found in true.items()}, spoiled

    def test_no_check_is_left_out(self):
        self.assertEqual({check for check, *_ in SPOILERS}, set(FINDERS))

    def test_the_true_records_have_no_wrong_answer(self):
        for scenario, findings in self.true.items():
            for name in (name for name, check in CHECKS.items() if check.failure != SLOW):
                with self.subTest(f"{scenario}: {name}"):
                    self.assertEqual(sorted(findings[name])[:3], [])

    def test_each_spoiled_record_has_a_new_finding(self):
        for (name, scenario, spoil), found in zip(SPOILERS, self.spoiled):
            with self.subTest(spoil.__name__):
                self.assertTrue(found.get()[name] - self.true[scenario][name])
