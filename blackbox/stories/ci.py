"""Tells every story that judges no time, side by side, with the programs in $TALLYLINE_BIN or else target/release."""

import os
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..tests import PROGRAMS
from . import HELD, STORIES, run


def holds(name: str) -> bool:
    began, folder = time.monotonic(), Path(tempfile.mkdtemp(prefix="blackbox-"))
    code, said = run(name, folder / name, PROGRAMS)
    print(f"{name} ({time.monotonic() - began:.0f} s): {said}" + f" See {folder}" * (code != HELD), flush=True)
    if code == HELD:
        shutil.rmtree(folder)
    return code == HELD


with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // 6)) as pool:
    sys.exit(not all(list(pool.map(holds, [name for name, story in STORIES.items() if not story.is_timed]))))
