"""Every check can fail: a real record is spoiled in a different way for each. So can every exemption count.

It records six networks side by side, with the programs in $TALLYLINE_BIN or else target/release.
"""

import copy
import gc
import multiprocessing
import os
import shutil
import tempfile
import traceback
import unittest
from collections import ChainMap
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

from .. import local
from ..check import CHECKS, EXEMPTIONS, SLOW, History
from ..local.scenarios import SCENARIOS, SMALLEST
from . import PROGRAMS
from .spoilers import SPOILERS

RECORDED = {name: SCENARIOS[name] for name in ("amendments", "splits-and-liars", "checkouts", "orders")}
RECORDED |= {"smallest": SMALLEST, "closed": replace(SMALLEST, extras=(), is_closed=True)}
FINDERS = {name: check.run for name, check in CHECKS.items()} | EXEMPTIONS
TRUE: dict[str, History] = {}
AT_ONCE = max(1, os.cpu_count() // 6)
FORK = multiprocessing.get_context("fork")


def find(scenario: str, names: list[str], spoil=lambda _: None) -> dict[str, set[str]] | str:
    """The findings of those checks, or what went wrong."""
    try:
        spoil(TRUE[scenario])
        return {name: set(FINDERS[name](TRUE[scenario])) for name in names}
    except Exception:
        return traceback.format_exc()


def record_and_spoil(scenario: str) -> tuple[dict, dict]:
    """The findings in the true record, and in each spoiled one. The record is kept if it has a wrong answer."""
    folder = Path(tempfile.mkdtemp(prefix="blackbox-")) / scenario
    local.run(RECORDED[scenario], folder, PROGRAMS, seed=1)
    TRUE[scenario] = true = History(folder)
    # Only the small record's spoilers change proofs and logs. For it, just the verified signatures are remembered.
    assert (copy.deepcopy(true) if scenario == "smallest" else true).confirmed
    gc.freeze()
    spoilers = {number: (own, [name], spoil) for number, (name, own, spoil) in enumerate(SPOILERS) if own == scenario}
    # Each in a new process, which has its own copy of the record.
    with FORK.Pool(min(8, os.cpu_count()), maxtasksperchild=1) as pool:
        found, *spoiled = pool.starmap(find, [(scenario, list(FINDERS)), *spoilers.values()], chunksize=1)
    assert isinstance(found, dict), found
    if any(found[name] for name, check in CHECKS.items() if check.failure != SLOW):
        print(f"The record is in {folder}", flush=True)
    else:
        shutil.rmtree(folder.parent)
    return found, dict(zip(spoilers, spoiled))


class EveryCheckCanFail(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        local.build_sdk()
        with ProcessPoolExecutor(AT_ONCE, FORK) as pool:
            results = dict(zip(RECORDED, pool.map(record_and_spoil, RECORDED)))
        cls.true = {scenario: found for scenario, (found, _) in results.items()}
        cls.spoiled = ChainMap(*(spoiled for _, spoiled in results.values()))

    def test_no_check_is_left_out(self):
        self.assertEqual({check for check, *_ in SPOILERS}, set(FINDERS))

    def test_the_true_records_have_no_wrong_answer(self):
        for scenario, findings in self.true.items():
            for name in (name for name, check in CHECKS.items() if check.failure != SLOW):
                with self.subTest(f"{scenario}: {name}"):
                    self.assertEqual(sorted(findings[name])[:3], [])

    def test_each_spoiled_record_has_a_new_finding(self):
        for number, (name, scenario, spoil) in enumerate(SPOILERS):
            with self.subTest(spoil.__name__):
                self.assertIsInstance(found := self.spoiled[number], dict, found)
                self.assertTrue(found[name] - self.true[scenario][name])
