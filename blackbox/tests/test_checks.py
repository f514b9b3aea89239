"""Every check can fail: a real record is spoiled in a different way for each. So can every exemption count.

It records three networks, with the programs in $TALLYLINE_BIN or else target/release.
"""

import os
import pickle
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


def record(name: str) -> bytes:
    with tempfile.TemporaryDirectory() as folder:
        programs = Path(os.environ.get("TALLYLINE_BIN", "target/release")).resolve()
        local.run(RECORDED[name], Path(folder) / name, programs, seed=1)
        return pickle.dumps(History(Path(folder) / name))


class EveryCheckCanFail(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        with ThreadPoolExecutor(max(1, os.cpu_count() // 8)) as pool:
            cls.saved = dict(zip(RECORDED, pool.map(record, RECORDED)))

    def test_no_check_is_left_out(self):
        self.assertEqual({check for check, *_ in SPOILERS}, set(FINDERS))

    def test_the_true_records_have_no_wrong_answer(self):
        for scenario, saved in self.saved.items():
            history = pickle.loads(saved)
            for name, check in CHECKS.items():
                if check.failure != SLOW:
                    with self.subTest(f"{scenario}: {name}"):
                        self.assertEqual(list(check.run(history))[:3], [])

    def test_each_spoiled_record_has_a_new_finding(self):
        true = {scenario: pickle.loads(saved) for scenario, saved in self.saved.items()}
        for name, scenario, spoil in SPOILERS:
            with self.subTest(spoil.__name__):
                spoiled = pickle.loads(self.saved[scenario])
                spoil(spoiled)
                self.assertTrue(set(FINDERS[name](spoiled)) - set(FINDERS[name](true[scenario])))
