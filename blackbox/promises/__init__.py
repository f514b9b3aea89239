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
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .. import heavy, local
from ..check.result import Result
from ..processes import end_group, has_ended, signal_group
from ..rig import PROGRAMS, wait_until
from ..rig.packets import APART
from . import release, runs
from .runs import EVERY, RECORDED, UNTIMED
from .table import details, table

UNTIMED_FOR_EACH_JOB = 3
HUNG_AFTER_S = 1500


def chosen(names: list[str]) -> list[str]:
    """A name is a run (`heavy/power`), its last part (`power`), its first (`heavy`), or `release`."""
    found = []
    for name in names:
        named = release.RUNS if name == "release" else [run for run in EVERY if name in (run, *run.split("/"))]
        if not named:
            raise SystemExit(f"nothing is named {name}: see --list")
        found += named
    return list(dict.fromkeys(found or EVERY))


def check(names: list[str], out: Path | None, scale: float | None, jobs: int) -> bool:
    """The table is of every run in `out`, earlier ones included. True if all were carried out and broke nothing."""
    out = out or Path(tempfile.mkdtemp(prefix="blackbox-"))
    print(f"Results go in {out}", flush=True)
    timed = [name for name in names if name not in UNTIMED]
    if any(
        word in name for name in names for word in ("sdk", "backups", "chance", "delivery", "splits", "migrate", "hide")
    ):
        local.build_sdk()
    cores = sorted(os.sched_getaffinity(0))
    is_release = names == release.RUNS
    shares = _shares(cores, len(cores) // release.STAGES[-1][1] if is_release else jobs)
    if scale is None and not is_release and any(name.startswith("heavy/") for name in names):
        os.sched_setaffinity(0, shares[0])
        scale = heavy.scale_that_fits(PROGRAMS)
        os.sched_setaffinity(0, cores)
        print(f"The heavy rates are scaled by {scale}", flush=True)
    try:
        with Runner(out, scale or 1) as runner:
            if is_release:
                runner.start([release.BACKGROUND], [cores[-release.BACKGROUND_CORES :]], is_apart=True)
                rest = cores[: -release.BACKGROUND_CORES] or cores
                for stage, cores_each in release.STAGES:
                    runner.record(stage, _shares(rest, 1 if stage is release.ALONE else len(rest) // cores_each))
            else:
                runner.record(timed, shares)
            runner.record([name for name in names if name not in timed], shares * UNTIMED_FOR_EACH_JOB)
    except KeyboardInterrupt:
        print("Interrupted")
        report(out)
        return False
    return report(out)


def _shares(cores: list[int], jobs: int) -> list[list[int]]:
    jobs = min(max(jobs, 1), len(cores))
    return [cores[job * len(cores) // jobs : (job + 1) * len(cores) // jobs] for job in range(jobs)]


def report(out: Path) -> bool:
    results = [Result.load(file) for file in sorted(out.glob("*/result.json"))]
    (out / "report.md").write_text(details(results))
    print(f"\n{table(results)}\nWhat was tried for each promise is in {out / 'report.md'}")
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


class Runner:
    """On leaving it, every run has been judged, or else ended."""

    def __init__(self, out: Path, scale: float) -> None:
        self.out, self.scale, self.pool = out, scale, ThreadPoolExecutor(len(EVERY))
        self.running: set[subprocess.Popen] = set()
        self.results: list[Future] = []

    def __enter__(self) -> "Runner":
        return self

    def __exit__(self, error, *_) -> None:
        try:
            for result in () if error else self.results:
                result.result()
        finally:
            for process in list(self.running):
                _end(process)
            self.pool.shutdown()

    def start(self, names: list[str], shares: list[list[int]], is_apart: bool) -> queue.SimpleQueue:
        """Each on the next share of the cores that is free. With a loopback apart, it cannot meet another's ports."""
        free, is_apart = queue.SimpleQueue(), is_apart and _can_run_apart()
        for share in shares:
            free.put(share)
        for name in names:
            share, folder = free.get(), _new_folder(self.out, name)
            self.running.add(process := runs.start(name, folder, self.scale, share, is_apart))
            self.results.append(self.pool.submit(self._see_out, name, folder, process, partial(free.put, share)))
        return free

    def record(self, names: list[str], shares: list[list[int]]) -> None:
        """Returns once their networks have ended."""
        free = self.start(names, shares, len(shares) > 1)
        for _ in shares:
            free.get()

    def _see_out(self, name: str, folder: Path, process: subprocess.Popen, free_its_cores: Callable[[], None]) -> None:
        began = time.monotonic()
        try:
            if not wait_until(lambda: has_ended(process) or (folder / RECORDED).exists(), HUNG_AFTER_S):
                _end(process)
            recorded = time.monotonic()
        finally:
            free_its_cores()
        wait_until(lambda: has_ended(process), HUNG_AFTER_S)
        _end(process)
        self.running.discard(process)
        if (result := runs.result(name, folder)).is_good:
            shutil.rmtree((folder / "record").resolve(), ignore_errors=True)
        print(f"{result.line()} ({recorded - began:.0f} s, and {time.monotonic() - recorded:.0f} to judge)", flush=True)
