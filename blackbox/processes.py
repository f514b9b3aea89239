"""What processes use, and signals that cannot reach a stranger who has been given a reaped process's id."""

import contextlib
import os
import re
import signal
import subprocess
import time
from pathlib import Path


class Pid(int):
    """The id of the process that has it now. Make it while that process is known to run."""

    def __init__(self, _: int) -> None:
        self._born = self._birth()

    def _stat(self) -> list[str]:
        return Path(f"/proc/{self}/stat").read_text().rpartition(")")[2].split()

    def _birth(self) -> str | None:
        with contextlib.suppress(OSError, IndexError):
            return self._stat()[19]

    def is_current(self) -> bool:
        """Whether it still names that process."""
        return self._born is not None and self._birth() == self._born

    def is_alive(self) -> bool:
        """Whether any thread is left, and so may hold its ports and locks.

        This goes by their count, since a list of threads can leave some out while others end.
        """
        with contextlib.suppress(OSError, IndexError):
            stat = self._stat()
            state, threads, birth = stat[0], int(stat[17]), stat[19]
            return birth == self._born and (state not in ("Z", "X") or threads > 1)
        return False

    def signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            if self.is_current():
                os.kill(self, number)


def has_ended(child: subprocess.Popen) -> bool:
    """Unlike `poll`, this does not reap the child, so its id still names its group."""
    with contextlib.suppress(ChildProcessError):
        if child.returncode is None:
            return bool(os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))
    return True


def signal_group(child: subprocess.Popen, number: int) -> None:
    """Signals the group that a child leads, unless the child has been reaped."""
    with contextlib.suppress(ProcessLookupError):
        if child.returncode is None:
            os.killpg(child.pid, number)


def end_group(child: subprocess.Popen, grace_s: float = 0) -> None:
    """Gives a child this long to end, and then kills whatever is left of its group."""
    deadline = time.monotonic() + grace_s
    while not has_ended(child) and time.monotonic() < deadline:
        time.sleep(0.02)
    signal_group(child, signal.SIGKILL)
    child.wait()


def stolen() -> tuple[int, int]:
    """The ticks that a hypervisor has taken from this process's cores, and all their ticks."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [
        list(map(int, row[1:9])) for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in own
    ]
    return sum(row[7] for row in rows), sum(map(sum, rows))


def own_memory_mib(pid: int) -> int:
    """Without the files that it has mapped, which the kernel can take back. It is 0 once the process has ended."""
    with contextlib.suppress(OSError):
        if found := re.search(r"RssAnon:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text()):
            return int(found[1]) // 1024
    return 0
