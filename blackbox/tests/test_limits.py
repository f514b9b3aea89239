"""What overruns its time is noted, and an excuse covers no more than its reason. No network runs here."""

import asyncio
import tempfile
import unittest
from collections import defaultdict
from itertools import count
from pathlib import Path
from types import SimpleNamespace as Fake
from unittest.mock import AsyncMock, patch

from .. import journal
from ..check import CHECKS
from ..check.history import Fault
from ..heavy.record import Record
from ..heavy.scenarios import SCENARIOS
from ..journal import OVERTIME_S, SECOND
from ..record.checkouts import Checkouts, Shop
from ..record.session import PATIENCE_S, Session
from ..rig import Rig


class Overdue(unittest.TestCase):
    """The clock gains a second at each look."""

    def setUp(self):
        self.file = Path(self.enterContext(tempfile.TemporaryDirectory()), "events.jsonl")
        self.journal, ticks = journal.Journal(self.file), count(0, SECOND)
        for module in ("journal", "rig", "record.checkouts", "record.session"):
            self.enterContext(patch(f"blackbox.{module}.now", lambda: next(ticks)))

    def events(self) -> list[str]:
        return [event["event"] for event in journal.read(self.file)]

    async def take(self, allowed_s: float, ends: bool = True) -> None:
        async with Session.within(self, allowed_s, "it"):
            if not ends:
                await asyncio.Event().wait()

    def test_only_what_ends_late_is_overdue(self):
        asyncio.run(self.take(2))
        self.assertEqual(self.events(), [])
        asyncio.run(self.take(0))
        self.assertEqual(self.events(), ["overdue"])

    def test_what_is_given_up_is_overdue_too(self):
        with self.assertRaises(TimeoutError):
            asyncio.run(self.take(-OVERTIME_S, ends=False))
        self.assertEqual(self.events(), ["overdue"])

    def test_a_node_that_returns_late_is_overdue(self):
        for allowed_s, expected in ((2, []), (0, ["overdue"])):
            node = Fake(is_ready=iter([False, True]).__next__)
            rig = Fake(journal=self.journal, retired=(), is_back=lambda it: it.is_ready())
            Rig._await_return(rig, [node], "kill", allowed_s)
            self.assertEqual(self.events(), expected)

    def test_a_refund_that_only_a_further_shop_makes_is_overdue(self):
        for planned, expected in (([{0}, {1}], []), ([{1}, {1}], ["overdue"])):
            checkouts = Checkouts(Fake(journal=self.journal, every=AsyncMock(), until=0))
            checkouts.shops += [Fake(refund_codes=codes) for codes in planned]
            with patch("blackbox.record.checkouts.Shop", return_value=Fake(refund_codes={0, 1}, run=AsyncMock())):
                asyncio.run(checkouts.run())
            self.assertEqual(self.events(), expected)

    def test_a_till_lives_longer_than_two_seconds_only_once_its_story_is_overdue(self):
        shop = Fake(session=Fake(until=-PATIENCE_S * SECOND))
        self.assertEqual([Shop.longest_life_s(shop, 100) for _ in range(2)], [2, 50])


class Excuses(unittest.TestCase):
    def test_a_deposit_waits_longer_only_while_there_is_no_quorum(self):
        def more_s(scenario) -> float:
            network = Fake(quorum=Fake(beta=(scenario.validators - 1) // 5))
            return Record.long_outage_s(Fake(scenario=scenario, network=network))

        self.assertEqual({name: more_s(s) for name, s in SCENARIOS.items() if more_s(s)}, {"long-outage": 120})

    def test_a_late_credit_is_excused_only_with_its_own_bank_or_every_archive_down(self):
        def is_excused(*down: tuple[str, int, int]) -> bool:
            credit = {"id": "00", "bank": 0, "paid": 10 * SECOND, "at": 12 * SECOND}
            h = Fake(
                events=defaultdict(list, spendable=[credit], started=[{"at": 0}]),
                faults=[Fault("kill", [node], start * SECOND, end * SECOND) for node, start, end in down],
                network=Fake(archives=["a", "b"]),
                outages=lambda *_: [],
            )
            return not list(CHECKS["received_money_can_be_spent_within_a_second"].run(h))

        self.assertTrue(is_excused(("bank-0", 9, 11)))
        self.assertTrue(is_excused(("archive-0", 5, 11), ("archive-1", 9, 15)))
        self.assertFalse(is_excused(("bank-1", 9, 11)))
        self.assertFalse(is_excused(("archive-0", 5, 8), ("archive-1", 9, 15)))
        self.assertFalse(is_excused(("archive-0", 5, 9), ("archive-1", 6, 15)))
