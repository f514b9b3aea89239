"""The table calls a promise held only if a whole run tried it and none broke it. No network runs here."""

import subprocess
import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace as Fake
from unittest.mock import patch

from .. import promises
from ..check import CHECKS, light, weigh
from ..check.result import OTHER, Result
from ..local.scenarios import SCENARIOS
from ..promises import chosen, release
from ..promises.runs import EVERY, OTHERS, RECORDED
from ..promises.table import BEYOND, PROMISES, row, table
from ..stories import STORIES


def local(scenario: str, findings=(), excused=()) -> Result:
    tried = f"{light.EVERY_RECORD} {SCENARIOS[scenario].tries}".split()
    return weigh(scenario, tried, dict.fromkeys(CHECKS, []) | dict(findings), dict(excused))


class Table(unittest.TestCase):
    def test_every_promise_of_the_list_has_a_row(self):
        self.assertEqual(PROMISES, [f"{kind}{n + 1}" for kind, rows in zip("BDE", (21, 68, 6)) for n in range(rows)])
        self.assertIn("0 held, 0 BROKEN, 95 not checked", table([]))

    def test_the_runs_name_only_promises_of_the_list(self):
        named = [light.EVERY_RECORD, *(it.tries for it in SCENARIOS.values())]
        named += [it.promises for it in (*OTHERS.values(), *STORIES.values())]
        named += [promise for check in CHECKS.values() for promise in check.promises]
        self.assertLessEqual(set(" ".join(named).split()), set(PROMISES))

    def test_one_broken_run_outweighs_a_later_pass(self):
        runs = [Result("a", ["B1"], {"B1": ["wrong"]}), Result("a", ["B1", "B2"])]
        self.assertEqual([row(promise, runs)[0] for promise in ("B1", "B2", "B3")], ["BROKEN", "held", "not checked"])

    def test_a_flawed_run_shows_nothing_to_hold_and_its_findings_count(self):
        runs = [Result("a", ["B1", "B2"], {"B1": ["wrong"]}, flaw="a client died")]
        self.assertEqual([row(promise, runs)[0] for promise in ("B1", "B2")], ["BROKEN", "not checked"])

    def test_a_finding_of_no_promise_is_shown(self):
        (result := Result("a")).fail([], "wrong")
        self.assertIn(f"| {OTHER} | BROKEN", table([result]))

    def test_a_lowered_rate_is_shown(self):
        self.assertIn("1 runs had less than their full rate, down to 5%", table([Result("a", scale=0.05), Result("b")]))
        self.assertNotIn("full rate", table([Result("b")]))

    def test_every_check_reaches_the_table(self):
        self.assertEqual(local("disks").broken, {})
        for check in CHECKS:
            self.assertTrue(local("disks", {check: ["a case"]}).broken, check)

    def test_a_story_that_goes_wrong_breaks_all_that_it_tries(self):
        for held, broken in ((True, []), (False, ["D3", "D4"])):
            name, told = "the_story_ends_as_it_must", Fake(events={"told": [{"held": held, "said": "so"}]})
            self.assertEqual(list(weigh("a", ["D3", "D4"], {name: list(CHECKS[name].run(told))}, {}).broken), broken)

    def test_an_exemption_counts_unless_it_is_a_premise(self):
        self.assertIn("B6", local("crashes", excused={"P4 no_gateway_was_sound": ["`pay` took 3000 ms"]}).broken)
        self.assertIn("B2", local("crashes", excused={"P1 a_reader_started_late": ["reader-first lacks 00"]}).broken)
        self.assertEqual(local("crashes", excused={"P1 a_reader_started_late": ["reader-late lacks 00"]}).broken, {})

    def test_runs_are_chosen_by_either_part_of_their_name(self):
        self.assertEqual(chosen(["liars", "heavy/liars"]), ["heavy/liars", "local/liars"])
        self.assertEqual(chosen([name.partition("/")[0] for name in EVERY]), chosen([]))

    def test_the_release_is_meant_to_try_every_promise(self):
        """What a heavy run or a closed network tries is known only from its record."""
        named = {"light": light.EVERY_RECORD, "heavy": "B7 B15 B16 B17 D13 D22 D31", "closed": "E5 D64"}
        declared = {f"local/{name}": it.tries for name, it in SCENARIOS.items()}
        declared |= {f"stories/{name}": it.promises for name, it in STORIES.items()}
        declared |= {name: it.promises for name, it in OTHERS.items()}
        tried = " ".join([*named.values(), *(declared.get(name, "") for name in release.RUNS)]).split()
        self.assertEqual(set(PROMISES) - set(tried), set(BEYOND))

    def test_the_release_makes_each_run_once_and_the_timed_ones_alone(self):
        folders, company = {}, {}

        def start(name, folder, _scale, _cores, _is_apart):
            company[name] = {other for other, it in list(folders.items()) if not (it / RECORDED).exists()}
            Result(name).save(folders.setdefault(name, folder))
            return subprocess.Popen(["touch", folder / RECORDED], process_group=0)

        with tempfile.TemporaryDirectory() as out, patch("blackbox.promises.runs.start", start), patch("sys.stdout"):
            with patch("blackbox.local.build_sdk"):
                self.assertTrue(promises.check(chosen(["release"]), Path(out), None, 1))
            self.assertEqual(len(list(Path(out).glob("*/result.json"))), len(set(release.RUNS) & set(EVERY)))
        self.assertEqual(list(company)[0], release.BACKGROUND)
        self.assertEqual(len(company), len(release.RUNS))
        for name, others in company.items():
            self.assertFalse(others - {release.BACKGROUND} if name in release.ALONE else others & set(release.ALONE))
