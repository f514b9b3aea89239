#!/usr/bin/env python3
"""Runs `tallyline-lab run` on this machine, and prints on one line how long each stage of a payment took.

    bench/stages.py target/release --validators 6 --rate 60000 --seconds 10

The first argument is the folder of the programs, which may be those of any version. The line has the payer's p50 and
p99, each second's p99, and each role's microseconds of CPU for a payment. Each stage that gateways (g) and validators
(v) time follows, with its mean and p99 in milliseconds, and then how the machine spent its time.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from pathlib import Path

from counters import Counts, counts, quantile_ms

#: Reading every validator of a wide network would disturb the run.
NODES_A_ROLE = 6
LEFT_OUT = {"gateway_path", "gateway_request", "gateway_bundle"}


def read_nodes(folder: Path) -> Counts:
    """The metrics of the last few gateways and validators together. Faults usually strike the first."""
    total: Counts = Counter()
    for role in ("gateway", "validator"):
        configs = sorted(folder.glob(f"*/config/{role}-*.toml"), key=lambda it: (len(it.name), it.name))
        for config in configs[-NODES_A_ROLE:]:
            address = tomllib.loads(config.read_text())["http"]["listen"]
            with urllib.request.urlopen(f"http://{address}/metrics", timeout=5) as answer:
                (folder / "metrics").write_bytes(answer.read())
            total += counts(folder / "metrics")
    return total


def read_cores() -> Counts:
    names = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
    return Counter(dict(zip(names, map(int, Path("/proc/stat").read_text().split()[1:]), strict=False)))


def describe(stages: Counts, cores: Counts) -> str:
    timed = [name.removesuffix("_seconds_count") for name in stages if name.endswith("_seconds_count")]
    words = [
        f"{name[0]}.{name.split('_', 1)[1]} "
        f"{1000 * stages[f'{name}_seconds_sum'] / stages[f'{name}_seconds_count']:.1f}"
        f"/{quantile_ms(stages, name, 0.99):.0f}"
        for name in timed
        if name not in LEFT_OUT
    ]
    idle, stolen = (100 * ticks // cores.total() for ticks in (cores["idle"] + cores["iowait"], cores["steal"]))
    return f"{' '.join(words)} idle {idle}% stolen {stolen}%"


def main(programs: str, *options: str) -> int:
    seconds = float(options[options.index("--seconds") + 1])
    with tempfile.TemporaryDirectory() as folder:
        command = [f"{programs}/tallyline-lab", "run", *options, "--dir", folder, "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as lab:
            assert lab.stderr
            starts = (re.match(r"the load starts in ([\d.]+) s", line) for line in lab.stderr)
            start = next(filter(None, starts), None)
            if not start:
                sys.exit("the load never started; run the lab by itself to see why")
            start_at = time.monotonic() + float(start[1])
            stages = read_nodes(Path(folder))
            time.sleep(max(0.0, start_at - time.monotonic()))
            cores = read_cores()
            time.sleep(seconds - 0.2)
            cores, stages = read_cores() - cores, read_nodes(Path(folder)) - stages
            report = json.loads(lab.communicate()[0].splitlines()[-1])
    whole = [round(ms) if ms else None for ms in (report["p50_ms"], report["p99_ms"], report["payee_p99_ms"])]
    each_second = ",".join(f"{second['p99_ms'] or float('inf'):.0f}" for second in report["seconds"])
    cpu = " ".join(f"{role[0]}{used:.0f}" for role, used in report["cpu_us_per_payment"].items() if used)
    late = report["fleet_lateness"]["p99_ms"]
    print(
        f"ms {whole[0]}/{whole[1]} [{each_second}] payee {whole[2]} late {late:.0f} us {cpu}", describe(stages, cores)
    )
    return lab.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
