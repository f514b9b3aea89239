"""Which machine does what. A layout is a JSON file, in which `a3..5+b` means the machines a3, a4, a5 and b:

    {"validators": 150, "groups": ["near0..21", "mid0..21", "far0..21"], "weights": {"mid4": 0.5},
     "gateways": "gw0..15", "loads": "gw0..15", "archives": "ar0", "readers": "rd0..1", "attackers": "ar1",
     "recorders": "rc0..2", "banks": "bk0..7", "deliveries": "dl0..3", "books": "st0"}

Groups get equal numbers of validators, the lowest indexes first. Within a group they are shared out by each machine's
measured speed, or by its entry in `weights`, where 1 is a usual machine. One with none still holds witnesses,
unless `witnesses` gives those machines of their own.
`loads` are the gateways' machines unless given. The first reader's machine gathers the results.
The whole scheme needs machines for `banks`, for `deliveries`, and one that settles and checks the `books`.
In a scenario with `record=1`, the first of the `recorders` runs the black box's customers, and each other a full reader.
"""

import hashlib
import json
import os
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

#: Without AVX-512 IFMA a validator needs about four times the CPU.
WITHOUT_IFMA = 0.25


def hosts(text):
    """The names in a list such as `a3..5+b`."""
    names = []
    for item in filter(None, text.split("+")):
        span = re.fullmatch(r"(.*?)(\d+)\.\.(\d+)", item)
        names += [f"{span[1]}{number}" for number in range(int(span[2]), int(span[3]) + 1)] if span else [item]
    return names


def speed():
    """How much this machine can hash with all its cores at once, as a stand-in for checking signatures."""
    block, end = bytes(1 << 18), time.monotonic() + 1

    def count(_):
        blocks = 0
        while time.monotonic() < end:
            hashlib.sha512(block)
            blocks += 1
        return blocks

    cores = len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(cores) as pool:
        blocks = sum(pool.map(count, range(cores)))
    return blocks * (1 if "avx512ifma" in Path("/proc/cpuinfo").read_text() else WITHOUT_IFMA)


class Layout:
    def __init__(self, path):
        file = json.loads(path.read_text())
        self.validators, self.weights = file["validators"], file.get("weights", {})
        self.groups = [hosts(group) for group in file["groups"]]
        self.gateways, self.readers = hosts(file["gateways"]), hosts(file["readers"])
        self.loads = hosts(file.get("loads", file["gateways"]))
        self.archives, self.attackers = hosts(file.get("archives", "")), hosts(file.get("attackers", ""))
        self.recorders = hosts(file.get("recorders", ""))
        self.banks, self.deliveries = hosts(file.get("banks", "")), hosts(file.get("deliveries", ""))
        self.books, self.witnesses = hosts(file.get("books", "")), hosts(file.get("witnesses", ""))
        roles = [*self.groups, self.gateways, self.loads, self.archives, self.readers, self.attackers, self.recorders]
        roles += [self.banks, self.deliveries, self.books, self.witnesses]
        self.everyone = sorted({host for role in roles for host in role})

    def relative_speeds(self, speeds):
        """Each validator machine's speed, where the median is 1."""
        measured = {host: speeds[host] for group in self.groups for host in group}
        usual = statistics.median(measured.values())
        return {host: self.weights.get(host, round(value / usual, 2)) for host, value in measured.items()}

    def shares(self, validators, speeds):
        """For each group, how many validators each of its machines gets."""
        weights = self.relative_speeds(speeds)
        for number, group in enumerate(self.groups):
            counts = dict.fromkeys(group, 0)
            for _ in range(number, validators, len(self.groups)):
                # A quorum goes at the pace of the busiest machines, so each goes where it makes the least load.
                counts[max(group, key=lambda host: weights[host] / (counts[host] + 1))] += 1
            yield counts

    def plan_options(self, scenario, speeds):
        """The `--on` options of `tallyline-lab plan`."""
        groups = self.shares(scenario.validators, speeds)
        options = ["validator=" + ",".join(f"{host}:{count}" for host, count in group.items()) for group in groups]
        # In turn, since that is how shards take their own gateways.
        machines = hosts(scenario.gateway_hosts) or self.gateways
        options.append("gateway=" + ",".join(machines[index % len(machines)] for index in range(scenario.gateways)))
        options += ["witness=" + ",".join(self.witnesses)] if self.witnesses else []
        options += ["archive=" + ",".join(self.archives)] if self.archives else []
        options += ["delivery=" + ",".join(self.deliveries)] if scenario.banks else []
        # In turn too, since the first banks are the largest.
        banks = [self.banks[index % len(self.banks)] for index in range(scenario.banks)]
        options += ["bank=" + ",".join(banks)] if banks else []
        return [f"--on={option}" for option in options]
