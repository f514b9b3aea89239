"""An announced fault excuses only what was seen of it."""

import tempfile
import unittest
from pathlib import Path

from .. import journal
from ..journal import SECOND
from ..watch import Lapse, describe

FAULT = {"at_s": 10, "for_s": 4, "kind": "power_loss", "nodes": ["validator-0", "witness-1"]}


def described(*lapses: tuple[int, int]) -> dict[str, dict]:
    seen = {"validator-0": [Lapse(start * SECOND, end * SECOND) for start, end in lapses], "validator-1": []}
    with tempfile.TemporaryDirectory() as folder:
        describe(FAULT, 0, seen, journal.Journal(Path(folder) / "faults"))
        return {event["event"]: event for event in journal.read(Path(folder) / "faults")}


class Watching(unittest.TestCase):
    def test_a_fault_lasts_as_long_as_its_lapse_and_no_other(self):
        events = described((1, 2), (11, 16), (30, 31))
        self.assertEqual(list(events), ["fault"])
        self.assertEqual((events["fault"]["start"], events["fault"]["end"]), (11 * SECOND, 16 * SECOND))

    def test_a_fault_that_did_not_happen_is_reported(self):
        self.assertEqual(list(described((30, 31))), ["not seen"])

    def test_a_node_that_stays_away_is_reported(self):
        self.assertIn("not back", described((11, 50)))
