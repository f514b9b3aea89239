#!/usr/bin/env python3
"""The long outage on one machine: a validator with 14 million accounts misses 10 minutes at 120,000 payments a second.

    cargo build --release --workspace && bench/long-outage.py
    bench/long-outage.py --wallets 1200000 --down 15 --after 15    # a rehearsal

Every wallet pays once, then validator 0 is killed, and later started with its log out of the page cache. Four
validators are the fewest that go on without one. It needs Linux, 16 quiet cores or more, 15 GB of disk, and 15 minutes.
It exits as the lab does, and never fails for slowness: read the figures.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

import tomllib

MIB = 1 << 20
SAMPLE_EVERY_S = 1


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    parser.add_argument("--dir", type=Path, help="where the nodes keep their logs [default: the temporary folder]")
    parser.add_argument("--out", type=Path, default=Path("target/reports/long-outage.json"))
    parser.add_argument("--validators", type=int, default=4, help="each takes 3.5 GB of disk, with its witness")
    parser.add_argument("--rate", type=int, default=120_000)
    parser.add_argument("--wallets", type=int, default=14_500_000, help="a validator misses a few percent of them")
    parser.add_argument("--down", type=int, default=600, help="seconds")
    parser.add_argument("--after", type=int, default=120, help="seconds of load after the start")
    return parser.parse_args()


def processes(folder):
    """The id of each process whose command names something in the folder, by the last such name."""
    found = {}
    for command in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            words = [word for word in command.read_text(errors="replace").split("\0") if str(folder) in word]
            if words:
                found[Path(words[-1]).stem] = int(command.parent.name)
    return found


def resident_mib(pid):
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") // MIB
    return 0


def age_s(pid):
    started = int(Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[19]) / os.sysconf("SC_CLK_TCK")
    return time.clock_gettime(time.CLOCK_BOOTTIME) - started


class Watch:
    """What the lab does not report: memory and disk over time, and when validator 0 votes again."""

    def __init__(self, folder, lab):
        self.folder, self.lab = folder, lab
        self.samples, self.first_pid, self.is_evicted, self.comeback = [], None, False, None

    def sample(self):
        pids = processes(self.folder)
        memory = {name: resident_mib(pid) for name, pid in pids.items()}
        disk = 0
        for log in self.folder.glob("*/data/*/*.log"):
            with suppress(OSError):
                disk += log.stat().st_size
        self.samples.append({"time": time.time(), "mib": memory, "disk_gb": disk / 1e9})
        pid = pids.get("validator-0")
        self.first_pid = self.first_pid or pid
        if self.first_pid and not pid and not self.is_evicted:
            self.evict()
        elif self.is_evicted and pid and not self.comeback:
            self.comeback = self.await_vote(pid)

    def evict(self):
        for log in self.folder.glob("*/data/validator-0/*.log"):
            with open(log) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self.is_evicted = True

    def await_vote(self, pid):
        """A validator counts a payment as it signs the vote for it."""
        config = tomllib.loads(next(self.folder.glob("*/config/validator-0.toml")).read_text())
        client = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while self.lab.poll() is None and Path(f"/proc/{pid}").exists():
            with suppress(OSError):
                lines = client.open(f"http://{config['http']['listen']}/metrics", timeout=5).read().decode()
                metrics = dict(line.split(" ", 1) for line in lines.splitlines())
                if int(metrics.get("tallyline_validator_payments_total", 0)):
                    return {"first_vote_s": age_s(pid), "accounts": int(metrics["tallyline_validator_accounts"])}
            time.sleep(0.02)
        return None


def declared_gaps(history):
    lines = (json.loads(line) for line in open(history / "reader-0.jsonl") if '"gap"' in line)
    return [line for line in lines if line["validator"] == 0]


def summarise(report, phases):
    start_s = report["start"] / 1e6
    print(f"confirmed {report['honest_confirmed']:,} of {report['honest']:,}; violations {report['violations']}")
    print(f"the reader confirmed {report['readers'][0]['confirmed']:,}; crashed {report['crashed']}")
    print(f"the load was sent late by a p99 of {report['fleet_lateness']['p99_ms']} ms, which is in every latency")
    comeback = report["comeback"]
    vote = comeback and "{first_vote_s:.2f} s after its process started, with {accounts:,} accounts".format(**comeback)
    print(f"first vote: {vote or 'NONE'}")
    gaps = [(gap["from"] / 1e6 - start_s, gap["to"] / 1e6 - start_s) for gap in report["gaps"]]
    print("declared gaps:", ", ".join(f"{began:.1f} to {end:.1f} s" for began, end in gaps if end > 0) or "NONE")
    for name, (began, end) in phases.items():
        seconds = [second for second in report["seconds"] if began <= second["at_s"] < end]
        p99s, slowest = (sorted(second[key] or math.inf for second in seconds) for key in ("p99_ms", "max_ms"))
        print(
            f"{name}, {began} to {end} s: {sum(second['due'] for second in seconds):,} payments; p99 of the median"
            f" second {p99s[len(p99s) // 2]:.0f} ms, of the worst {p99s[-1]:.0f}; slowest {slowest[-1]:.0f}"
        )
    print("second  MiB of validator 0  of validator 1  of everything  GB of logs   (the most in each stretch)")
    for began, end in phases.values():
        step = math.ceil((end - began) / 4)
        for first in range(began, end, step):
            last = min(first + step, end)
            stretch = [it for it in report["samples"] if first <= it["time"] - start_s < last]
            rows = [
                [it["mib"].get("validator-0", 0), it["mib"].get("validator-1", 0), sum(it["mib"].values()), it["disk_gb"]]
                for it in stretch
            ]
            if rows:
                print("{:6}{:20}{:16}{:15}{:12.1f}".format(last, *map(max, zip(*rows, strict=True))))


def main():
    given = arguments()
    killed = math.ceil(given.wallets / given.rate) + 3
    back, end = killed + given.down, killed + given.down + given.after
    settled = back + min(15, given.after // 2)
    with tempfile.TemporaryDirectory(dir=given.dir, prefix="long-outage-") as folder:
        folder = Path(folder).resolve()
        faults = [{"at_s": killed, "for_s": given.down, "kind": "kill", "validators": [0]}]
        (folder / "faults.json").write_text(json.dumps(faults))
        options = (
            f"run --validators {given.validators} --archives 0 --readers 1 --rate {given.rate} --seconds {end}"
            f" --wallets {given.wallets} --shape in-turn --sample 500"
            " --set validator.retention_s=10 --json"
        ).split()
        paths = ["--dir", folder, "--history", folder / "history", "--faults", folder / "faults.json"]
        with open(folder / "report", "w") as output:
            lab = subprocess.Popen([given.programs / "tallyline-lab", *options, *paths], stdout=output)
        watch = Watch(folder, lab)
        while lab.poll() is None:
            watch.sample()
            time.sleep(SAMPLE_EVERY_S)
        lines = (folder / "report").read_text().splitlines()
        if not lines:
            return lab.returncode or 1
        report = json.loads(lines[-1])
        report.update(samples=watch.samples, comeback=watch.comeback, gaps=declared_gaps(folder / "history"))
    given.out.parent.mkdir(parents=True, exist_ok=True)
    given.out.write_text(json.dumps(report, separators=(",", ":")) + "\n")
    summarise(report, {"before": (0, killed), "down": (killed, back), "return": (back, settled), "after": (settled, end)})
    return lab.returncode


if __name__ == "__main__":
    sys.exit(main())
