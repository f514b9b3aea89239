"""What one machine spent its time on between two readings, as Linux counted it."""

import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

#: The first columns of /proc/stat.
TICKS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512


class Thread(NamedTuple):
    role: str
    name: str
    ran_ns: int
    #: How long it could have run, but had no core.
    queued_ns: int


class Reading(NamedTuple):
    at_s: float
    ticks: Counter[str]
    totals: Counter[str]
    threads: dict[Path, Thread]


def read() -> Reading:
    ticks = Counter(dict(zip(TICKS, map(int, Path("/proc/stat").read_text().split()[1:]), strict=False)))
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [
        path.read_text().split() for path in Path("/sys/block").glob("*/stat") if (path.parent / "device").exists()
    ]
    # A tunnel's bytes also cross the interface beneath it, so only the busiest interface counts.
    totals = Counter(
        received=max((int(link[1]) for link in links if link[0] != "lo"), default=0),
        sent=max((int(link[9]) for link in links if link[0] != "lo"), default=0),
        written=sum(int(disk[6]) for disk in disks) * SECTOR_BYTES,
        disk_ms=sum(int(disk[9]) for disk in disks),
    )
    return Reading(time.monotonic(), ticks, totals, threads())


def threads() -> dict[Path, Thread]:
    """Those of Tallyline's processes. A node's role is in the name of its config file, and the lab's is its command."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        # A process or a thread may end at any moment.
        with suppress(OSError):
            line = (process / "cmdline").read_text(errors="replace")
            if named := re.match(r"[^\0]*tallyline(?:-lab)?\0(?:.*config/([a-z]+)-\d+\.toml|([a-z]+))", line):
                for task in (process / "task").iterdir():
                    ran, queued, _ = map(int, (task / "schedstat").read_text().split())
                    found[task] = Thread(named[1] or named[2], (task / "comm").read_text().strip(), ran, queued)
    return found


def between(before: Reading, after: Reading) -> dict[str, Any]:
    """Percentages of the machine's time, megabytes a second, and the cores that each role used and queued for."""
    seconds, ticks, totals = after.at_s - before.at_s, after.ticks - before.ticks, after.totals - before.totals
    kinds = {
        "user": ("user", "nice"),
        "kernel": ("system", "irq", "softirq"),
        "stolen": ("steal",),
        "idle": ("idle", "iowait"),
    }
    figures: dict[str, Any] = {
        f"{kind}_percent": 100 * sum(ticks[name] for name in names) / ticks.total() for kind, names in kinds.items()
    }
    figures |= {f"{name}_mb_s": totals[name] / seconds / 1e6 for name in ("received", "sent", "written")}
    figures["disk_busy_percent"] = totals["disk_ms"] / seconds / 10
    roles: dict[str, dict[str, Any]] = {}
    for task, now in after.threads.items():
        then = before.threads.get(task, now._replace(ran_ns=0, queued_ns=0))
        ran, queued = (now.ran_ns - then.ran_ns) / seconds / 1e9, (now.queued_ns - then.queued_ns) / seconds / 1e9
        role = roles.setdefault(now.role, {"cores": 0.0, "queued_cores": 0.0, "busiest_thread": (0.0, "")})
        role["cores"] += ran
        role["queued_cores"] += queued
        role["busiest_thread"] = max(role["busiest_thread"], (ran, now.name))
    figures["own_cores"] = sum(role["cores"] for role in roles.values())
    # A tick is a hundredth of a second.
    figures["busy_cores"] = sum(ticks[name] for name in (*kinds["user"], *kinds["kernel"])) / seconds / 100
    return {"machine": figures, "roles": roles}
