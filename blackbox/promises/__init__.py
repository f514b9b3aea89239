"""Makes every run, and says of each promise in docs/promise-list.md whether it held."""

import contextlib
import itertools
import os
import queue
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .. import heavy, local
from ..check.result import Result
from ..processes import end_group, has_ended, signal_group
from ..rig import PROGRAMS, wait_until
from ..rig.packets import APART
from . import runs
from .runs import EVERY, RECORDED, UNTIMED
from .table import table

UNTIMED_FOR_EACH_JOB = 3
HUNG_AFTER_S = 1500


def chosen(names: list[str]) -> list[str]:
    """A name is a run (`heavy/power`), its last part (`power`), or its first (`heavy`)."""
    found = []
    for name in names:
        named = [run for run in EVERY if name in (run, *run.split("/"))]
        if not named:
            raise SystemExit(f"nothing is named {name}: see --list")
        found += named
    return list(dict.fromkeys(found or EVERY))


def check(names: list[str], out: Path | None, scale: float | None, jobs: int) -> bool:
    """The table is of every run in `out`, earlier ones included. True if all were carried out and broke nothing."""
    out = out or Path(tempfile.mkdtemp(prefix="blackbox-"))
    print(f"Results go in {out}", flush=True)
    timed = [name for name in names if name not in UNTIMED]
    if any(word in name for name in names for word in ("sdk", "backups", "chance", "delivery", "splits")):
        local.build_sdk()
    cores = sorted(os.sched_getaffinity(0))
    jobs = min(jobs, len(cores))
    shares = [cores[job * len(cores) // jobs : (job + 1) * len(cores) // jobs] for job in range(jobs)]
    if scale is None and any(name.startswith("heavy/") for name in names):
        os.sched_setaffinity(0, shares[0])
        scale = heavy.scale_that_fits(PROGRAMS)
        os.sched_setaffinity(0, cores)
        print(f"The heavy rates are scaled by {scale}", flush=True)
    try:
        _run_all(timed, shares, out, scale or 1)
        _run_all([name for name in names if name not in timed], shares * UNTIMED_FOR_EACH_JOB, out, scale or 1)
    except KeyboardInterrupt:
        print("Interrupted")
        report(out)
        return False
    return report(out)


def report(out: Path) -> bool:
    results = [Result.load(file) for file in sorted(out.glob("*/result.json"))]
    print("\n" + table(results))
    return bool(results) and all(result.is_good for result in results)


def _can_run_apart() -> bool:
    return bool(shutil.which("unshare")) and subprocess.run([*APART, "true"], capture_output=True).returncode == 0


def _new_folder(out: Path, name: str) -> Path:
    """A second run of a name does not replace the first, so a promise cannot be mended by trying again."""
    for number in itertools.count(1):
        with contextlib.suppress(FileExistsError):
            (folder := out / f"{name.replace('/', '-')}.{number}").mkdir(parents=True)
            return folder


def _end(process: subprocess.Popen) -> None:
    """It is asked first, so that it ends its nodes and deletes their disks."""
    signal_group(process, signal.SIGINT)
    end_group(process, 10)


def _run_all(names: list[str], shares: list[list[int]], out: Path, scale: float) -> None:
    free, running = queue.SimpleQueue(), set()
    for share in shares:
        free.put(share)
    # With a loopback of its own, a run cannot meet another's ports.
    is_apart = len(shares) > 1 and _can_run_apart()

    def run(name: str, share: list[int]) -> None:
        began, folder = time.monotonic(), _new_folder(out, name)
        process = runs.start(name, folder, scale, share, is_apart)
        running.add(process)
        wait_until(lambda: has_ended(process) or (folder / RECORDED).exists(), HUNG_AFTER_S)
        if (folder / RECORDED).exists():
            free.put(share)
            wait_until(lambda: has_ended(process), HUNG_AFTER_S)
        _end(process)
        running.discard(process)
        if not (folder / RECORDED).exists():
            free.put(share)
        result = runs.result(name, folder)
        if result.is_good:
            shutil.rmtree(folder / "record", ignore_errors=True)
        print(f"{result.line()} ({time.monotonic() - began:.0f} s)", flush=True)

    with ThreadPoolExecutor(len(names) or 1) as pool:
        try:
            for future in [pool.submit(run, name, free.get()) for name in names]:
                future.result()
        finally:
            for process in list(running):
                _end(process)
