"""A process that dies is quoted, since its log may be in a folder that is about to be removed."""

import contextlib
import io
import tempfile
import unittest
from pathlib import Path

from ..journal import Journal
from ..rig import PROGRAMS, Rig


class Deaths(unittest.TestCase):
    def test_each_death_is_printed_with_its_status_and_the_end_of_its_log(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (logs := folder / "net" / "logs").mkdir(parents=True)
        (logs / "archive-1.log").write_text("out of memory\n")
        (folder / "devnet.log").write_text(
            "archive-1 ended with signal: 6 (SIGABRT). Its argv\nbank-0 ended with exit status: 0. Its argv\n"
        )
        with contextlib.redirect_stderr(io.StringIO()) as said:
            with Rig(folder / "net", PROGRAMS, Journal(folder / "faults.jsonl")) as rig:
                rig.keep_running("reader-0", ["sh", "-c", "echo on fire; echo and then; exit 7"]).wait()
        self.assertEqual(
            said.getvalue(),
            "reader-0 ended with 7; its last words were:\non fire\nand then\n"
            "archive-1 ended with signal: 6 (SIGABRT); its last words were:\nout of memory\n",
        )
