"""The shortest heavy run has no wrong answer, and each check of such a record can fail. It judges no time."""

import tempfile
import unittest
from functools import cached_property
from pathlib import Path

from .. import heavy
from ..check import bulk
from ..check.registry import WRONG, checks_of
from ..rig import PROGRAMS
from .spoilers import SPOILERS
from .spoiling import find_and_spoil

CHECKS = checks_of(bulk.Bulk)


def spoil_and_read_again(spoil, h: bulk.Bulk) -> None:
    """A spoiler that changes something which is worked out from the record returns it, by name."""
    changed = spoil(h)
    for name in [name for name in vars(h) if isinstance(getattr(bulk.Bulk, name, None), cached_property)]:
        delattr(h, name)
    vars(h).update(changed if isinstance(changed, dict) else {})


class Smoke(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        with tempfile.TemporaryDirectory(prefix="blackbox-") as folder:
            heavy.run(heavy.SCENARIOS["smoke"], record := Path(folder, "record"), PROGRAMS)
            h = bulk.Bulk(record)
            h.fleet_lines, h.audit_rows = list(h.fleet_lines), list(h.audit_rows)
            h.reader_lines = {name: list(lines) for name, lines in h.reader_lines.items()}
        cls.figures, cls.tried = bulk.figures(h), bulk.tried(h)
        cls.found, cls.uncaught = find_and_spoil("smoke", h, CHECKS, spoil_and_read_again)

    def test_the_true_record_is_judged_and_has_no_wrong_answer(self):
        wrong = {name: sorted(it)[:3] for name, it in self.found.items() if it and CHECKS[name].failure == WRONG}
        self.assertEqual(wrong, {})
        self.assertLessEqual({"proofs", "confirmed_in_log", "wallets_payments", "takings"}, self.figures.keys())

    def test_it_tries_only_what_took_place(self):
        self.assertEqual({"B1", "B9", "D16", "D20", "D48"} & set(self.tried), {"B1", "D16"})

    def test_no_check_is_left_out(self):
        self.assertEqual({check for check, scenario, _ in SPOILERS if scenario == "smoke"}, set(CHECKS))

    def test_each_spoiled_record_has_a_new_finding(self):
        self.assertFalse(self.uncaught, "\n".join(self.uncaught))
