"""Tells every story that judges no time, side by side, with the programs in $PROGRAMS or else target/release."""

import os
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..promises import runs

LONGEST_FIRST = sorted(runs.IN_CI, key=lambda name: not any(it in name for it in ("cores-book-each", "unread", "hung")))


def holds(name: str) -> bool:
    began, folder = time.monotonic(), Path(tempfile.mkdtemp(prefix="blackbox-"))
    runs.start(name, folder).wait()
    result = runs.result(name, folder)
    said = result.summary if result.is_good else f"{(folder / 'output.txt').read_text()[-3000:]}See {folder}"
    print(f"{result.line()} ({time.monotonic() - began:.0f} s): {said}", flush=True)
    if result.is_good:
        shutil.rmtree(folder)
    return result.is_good


with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 6)) as pool:
    sys.exit(not all(list(pool.map(holds, LONGEST_FIRST))))
