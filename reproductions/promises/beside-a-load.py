"""The record of blackbox/tests/test_beside.py, with the usual 10 s for receipts and for catching up, and with the checks of time.

That self-test waits two minutes and judges no time, since it must pass on a busy machine.
"""

import os
import sys
import tempfile
from pathlib import Path

from rig import TALLYLINE

from blackbox.check.beside import BESIDE
from blackbox.tests.test_beside import record

os.environ["TALLYLINE_BIN"] = str(Path(TALLYLINE).parent)
with tempfile.TemporaryDirectory() as folder:
    sample = record(Path(folder), patience="overtime_s=0")
found = [f"{name}: {finding}" for name, check in BESIDE.items() for finding in list(check.run(sample))[:1]]
print("BUG: " + "; ".join(found) if found else f"ok: all {len(BESIDE)} checks pass")
sys.exit(bool(found))
