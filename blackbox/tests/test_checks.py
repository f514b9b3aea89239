"""Every check can fail: one real record is spoiled in a different way for each.

It records a small network, with the programs in $TALLYLINE_BIN or else target/release.
"""

import os
import pickle
import tempfile
import unittest
from pathlib import Path

from .. import local
from ..check import CHECKS, SLOW, History
from ..local.scenarios import SMALLEST
from .spoilers import SPOILERS


class EveryCheckCanFail(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        with tempfile.TemporaryDirectory() as folder:
            record = Path(folder) / "record"
            local.run(SMALLEST, record, Path(os.environ.get("TALLYLINE_BIN", "target/release")).resolve(), seed=1)
            cls.saved = pickle.dumps(History(record))

    def test_no_check_is_left_out(self):
        self.assertEqual({check for check, _ in SPOILERS}, set(CHECKS))

    def test_the_true_record_has_no_wrong_answer(self):
        history = pickle.loads(self.saved)
        for name, check in CHECKS.items():
            if check.failure != SLOW:
                with self.subTest(name):
                    self.assertEqual(list(check.run(history))[:3], [])

    def test_each_spoiled_record_has_a_new_finding(self):
        true = pickle.loads(self.saved)
        before = {name: set(check.run(true)) for name, check in CHECKS.items()}
        for name, spoil in SPOILERS:
            with self.subTest(spoil.__name__):
                spoiled = pickle.loads(self.saved)
                spoil(spoiled)
                self.assertTrue(set(CHECKS[name].run(spoiled)) - before[name])
