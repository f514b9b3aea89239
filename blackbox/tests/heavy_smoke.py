"""The heavy runs' recorder and judge still fit the programs in $PROGRAMS. It judges no time."""

import unittest

from .. import heavy

WRONG_ANSWERS = {"B1", "B3", "B8", "D1", "D2", "D3", "D6", "D12", "D25", "D34"}


class Smoke(unittest.TestCase):
    def test_a_short_run_is_judged_and_has_no_wrong_answer(self):
        verdict = heavy.run(heavy.SCENARIOS["smoke"])
        self.assertEqual({key: cases[:3] for key, cases in verdict.broken.items() if key[0] in WRONG_ANSWERS}, {})
        for what in ("proofs verified", "audited", "wallets' bills", "takings"):
            self.assertTrue(verdict.looked[what], f"no {what}: {verdict.text()}")
