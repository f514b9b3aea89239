#!/usr/bin/env python3
"""Runs a network that is too large for this machine, by slowing time down for all of its processes.

    cargo build --release --workspace && bench/slow_motion.py --out results reference frozen

The programs are the real ones, unchanged, over real sockets with every signature check on. slow_motion.c gives each
process cores of its own in slow time. The network between them is loopback with a delay, and loses nothing, and a sync
takes a set time. So this rehearses a run on separate machines and does not replace one.

150 validators at the peak need about 500 cores with AVX-512 IFMA, so a factor of 25 on 32, and 75 GiB with their logs.
`real cores` in the output must stay well under the machine's, or the figures are of the machine. Choose --charge so
that a validator's `µs`, multiplied by it, is what a payment costs on the machines in mind. Needs Linux and cc.
"""

import argparse
import json
import math
import os
import random
import select
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import judge
from scenarios import MISCHIEF, fault, liars, skews

ROUND_TRIPS_MS = (20, 40, 80)
#: Slow time begins this long before the load, and lasts this long after it.
BEFORE_S, AFTER_S = 0.5, 1
#: Logs are kept in memory, so they are pruned as soon as they can be.
SETTINGS = [
    "validator.retention_s=2",
    "validator.tuning.segment_kib=8192",
    "validator.tuning.checkpoint_cycle_kib=16384",
    "witness.segment_kib=8192",
]


def stutters(validators, machines, seconds):
    """So many machines, of two distant validators each, lose a quarter of their time in stalls of up to 60 ms."""
    dice, stalls = random.Random(1), []
    for machine in range(machines):
        at_s = 0
        while (at_s := at_s + dice.uniform(0.001, 0.18)) < seconds:
            for_s = dice.uniform(0.001, 0.06)
            stalls.append(fault("pause", [validators - 1 - 2 * machine, validators - 2 - 2 * machine], at_s, for_s))
            at_s += for_s
    return stalls


def catalogue(n, seconds):
    """Each scenario's faults, and its options for `host` and `load`. The lowest indexes are the nearest validators."""
    f, strike = (n - 1) // 5, {"at_s": 2, "for_s": seconds - 3}
    gateway_dies = fault("kill_entry_point", (), seconds / 2 + 0.5, None, entry_points=[3])
    frozen = [fault("pause", range(f), **strike), gateway_dies]
    lies = [{**lie, **strike} for lie in liars(f, "equivocate", "backdate", "postdate", "withhold")]
    return {
        "reference": {},
        "frozen": {"faults": frozen, "host": skews(n, f)},
        "starved": {"faults": frozen + stutters(n, 4, seconds), "host": skews(n, f)},
        "cramped": {"faults": frozen + stutters(n, 4, seconds), "host": skews(n, f), "cramped": range(n - 8, n)},
        "outpaced": {"faults": frozen, "host": skews(n, f), "cramped": range(n - 4, n)},
        "killed": {"faults": [fault("kill", range(f), **strike)]},
        "cut": {"faults": [fault("cut", range(f), **strike)]},
        "liars": {"faults": lies, "load": MISCHIEF},
        "gateways-150": {"gateways": 150},
    }


class Run:
    """One scenario, from planning its network to its report."""

    def __init__(self, args, scenario, folder, stack):
        self.args, self.scenario, self.folder, self.stack = args, scenario, folder, stack
        self.net, self.results = folder / "net", folder / "results"
        self.slow_from = math.ceil(time.time() + args.lead_s)
        self.start = self.slow_from + BEFORE_S
        story_ms = round(1000 * (BEFORE_S + args.seconds + AFTER_S))
        self.environment = {
            **os.environ,
            "LD_PRELOAD": str(folder / "slow_motion.so"),
            "SLOW_MOTION": f"{args.factor} {self.slow_from} {story_ms} {args.cores} {args.charge} {args.sync_us}",
            "CRAMPED": " ".join(f"/validator-{index}.toml" for index in scenario.get("cramped", ())),
        }

    def lab(self, name, *options):
        """Starts one of the lab's commands in slow motion."""
        process = subprocess.Popen(
            [self.args.programs / "tallyline-lab", name.split("-")[0], *options, f"--save={self.results}/{name}.json"],
            env=self.environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self.stack.enter_context(open(self.results / f"{name}.log", "w")),
            text=True,
        )
        self.stack.callback(process.wait)
        self.stack.callback(process.terminate)
        return process

    def plan(self):
        n = self.args.validators
        for made in (self.results, self.folder / "rivals"):
            made.mkdir()
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.environment["LD_PRELOAD"], source], check=True)
        options = [f"--dir={self.net}", f"--validators={n}", f"--gateways={self.scenario.get('gateways', 16)}"]
        options += ["--archives=0", "--on=validator=127.0.0.1", "--on=gateway=127.0.0.1", f"--base-port={self.args.port}"]
        options += [f"--set={setting}" for setting in SETTINGS + self.args.set]
        subprocess.run([self.args.programs / "tallyline-lab", "plan", *options], check=True, stdout=subprocess.DEVNULL)
        distances = [
            fault("slow", [index for index in range(n) if 3 * index // n == group], 0, None, delay_ms=delay_ms)
            for group, delay_ms in enumerate(ROUND_TRIPS_MS)
        ]
        (self.folder / "faults.json").write_text(json.dumps(distances + self.scenario.get("faults", [])))

    def await_ready(self, process):
        if not select.select([process.stdout], [], [], max(0, self.slow_from - time.time()))[0]:
            sys.exit("the network was not ready in time; give a longer --lead-s")

    def carry_out(self):
        args, faults = self.args, f"--faults={self.folder}/faults.json"
        options = [f"--dir={self.net}", "--host=127.0.0.1", faults, f"--start-at={self.start}", "--kill-at-end"]
        host = self.lab("host", *options, f"--history={self.results}", *self.scenario.get("host", []))
        self.await_ready(host)
        recording = [f"--network={self.net}/network.toml", f"--history={self.results}", "--sample=50"]
        following = [*recording, faults, "--until-told", f"--rivals={self.folder}/rivals"]
        readers = [self.lab(f"watch-{index}", *following, f"--name={index}") for index in range(2)]
        load = [*recording, f"--rate={args.rate}", f"--seconds={args.seconds}", f"--start-at={self.start}"]
        load += self.scenario.get("load", [])
        shards = [
            self.lab(f"load-{index}", *load, f"--shard={index}/16", f"--save-rivals={self.folder}/rivals/{index}")
            for index in range(16)
        ]
        for reader in readers:
            self.await_ready(reader)
        real_cores = self.meter()
        for shard in shards:
            shard.communicate()
        saved = (json.loads(path.read_text()) for path in self.results.glob("load-*.json"))
        receipts = sum(shard["paid"]["tally"]["honest_confirmed"] for shard in saved)
        for reader in readers:
            reader.communicate(f"{receipts}\n")
        self.keep_metrics()
        host.terminate()
        host.wait()
        return real_cores

    def meter(self):
        """How many of this machine's cores are busy during the load, with anybody's work."""
        time.sleep(max(0, self.slow_from + BEFORE_S * self.args.factor - time.time()))
        before, real_s = busy_seconds(), self.args.seconds * self.args.factor
        time.sleep(real_s)
        return round((busy_seconds() - before) / real_s, 1)

    def keep_metrics(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for node in ("gateway-0", f"validator-{self.args.validators - 1}"):
            address = (self.net / "config" / f"{node}.toml").read_text().split("[http]")[1].split('"')[1]
            with suppress(OSError), opener.open(f"http://127.0.0.1:{address.split(':')[1]}/metrics", timeout=5) as page:
                (self.results / f"{node}.metrics").write_bytes(page.read())

    def report(self):
        command = [self.args.programs / "tallyline-lab", "merge", self.results, "--history", self.results, "--json"]
        merged = subprocess.run(command, capture_output=True, text=True, check=False)
        if not merged.stdout:
            sys.exit(f"no report: {merged.stderr}")
        return {**json.loads(merged.stdout), "passed": merged.returncode == 0, "machines": {}}


def busy_seconds():
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=catalogue(150, 6))
    parser.add_argument("--out", type=Path, required=True, help="a folder for the reports")
    parser.add_argument("--programs", type=Path, default="target/release", help="the folder of the two programs")
    parser.add_argument("--work", default="/dev/shm", help="a folder for the nodes' data")
    parser.add_argument("--validators", type=int, default=150)
    parser.add_argument("--rate", type=int, default=120_000)
    parser.add_argument("--seconds", type=int, default=7, help="of load, in slow time")
    parser.add_argument("--factor", type=int, default=25, help="how many times slower time runs")
    parser.add_argument("--cores", type=float, default=4, help="how many cores each process seems to have")
    parser.add_argument("--charge", type=float, default=1, help="the share of its CPU time that a thread pays for")
    parser.add_argument("--sync-us", type=int, default=2000, help="how long a sync seems to take")
    parser.add_argument("--lead-s", type=int, default=30, help="real time for starting the network and signing")
    parser.add_argument("--port", type=int, default=23000, help="the first of the nodes' ports")
    parser.add_argument("--set", action="append", default=[], help="as for `tallyline-lab plan`")
    args = parser.parse_args()
    for name in args.scenarios:
        out = args.out / f"{time.strftime('%H%M%S')}-{name}"
        out.mkdir(parents=True)
        with tempfile.TemporaryDirectory(dir=args.work) as folder, ExitStack() as stack:
            run = Run(args, catalogue(args.validators, args.seconds)[name], Path(folder), stack)
            run.plan()
            try:
                real_cores = run.carry_out()
                report = run.report()
            finally:
                for kept in (*run.results.glob("*.log"), *run.results.glob("*.metrics")):
                    (out / kept.name).write_bytes(kept.read_bytes())
        settings = {key: getattr(args, key) for key in "validators rate seconds factor cores charge sync_us".split()}
        report["slow_motion"] = {"scenario": name, **settings, "real_cores": real_cores}
        (out / "report.json").write_text(json.dumps(report, separators=(",", ":")) + "\n")
        print(f"{judge.brief(out.name, report)}\n  real cores {real_cores}; µs {report['cpu_us_per_payment']}", flush=True)


if __name__ == "__main__":
    main()
