"""Journals that older releases wrote are packed into periods, and then answer as they did."""

import shutil
import unittest
from pathlib import Path

from upgrade import sample
from upgrade.answers import answers
from upgrade.case import NETWORK
from upgrade.devnet import Devnet, until
from upgrade.test_format2 import without_news


def is_local(file: Path) -> bool:
    return file.exists() or any(file.parent.glob(f"{file.stem}-*.period"))


class Periods(unittest.TestCase):
    maxDiff = None

    def copy(self, name: sample.Name) -> Devnet:
        net = sample.copy(name)
        self.addCleanup(shutil.rmtree, net.folder)
        return net

    def pack_and_index_again(self, net: Devnet) -> None:
        """Leaves the devnet running, with archives that have nothing of the old release's but periods."""
        folders = list(net.folder.glob("data/archive-*"))
        old = [file for folder in folders for file in folder.glob("journal/0*.journal")]
        self.assertGreaterEqual(len(old), 2)
        for config in net.folder.glob("config/archive-*.toml"):
            config.write_text("period_kib = 16\n" + config.read_text())
        with net.running():
            until("the old files are packed", lambda: not any(map(Path.exists, old)))
        for folder in folders:
            shutil.rmtree(folder / "index")
        self.enterContext(net.running())
        self.assertEqual(list(net.folder.glob("data/archive-*/*-1")), [], "a journal was salvaged")

    def test_format_1(self) -> None:
        net = self.copy(1)
        net.run("migrate", "--dir", ".")
        self.pack_and_index_again(net)
        audits = [
            net.run("audit", *NETWORK, "--cut", "cut.json", "--from", it)[-1] for it in ("archive-0", "validators")
        ]
        self.assertEqual(audits[0], audits[1])
        self.assertEqual(audits[0]["confirmed"], sample.facts(1)["audit"]["confirmed"])

    def test_format_2(self) -> None:
        self.check_answers(2)

    def test_format_2_with_what_71bb985d_added(self) -> None:
        self.check_answers("2b")

    def test_format_2_from_cold_storage_alone(self) -> None:
        net = self.copy("2b")
        old = list(net.folder.glob("data/archive-*/journal/0*.journal"))
        (net.folder / "cold").mkdir()
        (net.folder / "cold" / "mounted").touch()
        for config in net.folder.glob("config/archive-*.toml"):
            config.write_text('period_kib = 8\ncold = "../cold"\nlocal_periods_mib = 0\n' + config.read_text())
        with net.running():
            until("the old files have moved", lambda: not any(map(is_local, old)))
        for folder in net.folder.glob("data/archive-*"):
            shutil.rmtree(folder / "journal")
            shutil.rmtree(folder / "index")
        self.enterContext(net.running())
        self.assertEqual(len(list(net.folder.glob("data/archive-*/journal/cold-files"))), len(old))
        self.compare_answers(net, "2b")

    def check_answers(self, name: sample.Name) -> None:
        net = self.copy(name)
        self.pack_and_index_again(net)
        self.compare_answers(net, name)

    def compare_answers(self, net: Devnet, name: sample.Name) -> None:
        facts = sample.facts(name)
        for question, now in answers(net, facts).items():
            with self.subTest(question):
                self.assertEqual(without_news(now, facts["answers"][question]), facts["answers"][question])
        audit = net.run("audit", *NETWORK, "--cut", "cut.json", "--from", "archive-0")[-1]
        self.assertEqual(audit["digest"], facts["audit"]["digest"])
        net.run("pay", "--dir", ".", "--from", "alice", "--to", "bob", "--amount", "1", "--reference", "since the cut")
        period = net.run("audit", *NETWORK, "--since", "cut.json", "--save-cut", "next.json")[-1]
        whole = net.run("audit", *NETWORK, "--cut", "next.json")[-1]
        self.assertGreater(period["confirmed"], 0)
        self.assertEqual(facts["audit"]["confirmed"] + period["confirmed"], whole["confirmed"])
