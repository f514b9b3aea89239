#!/usr/bin/env python3
"""Measures a full reader that is 20, 40 and 80 ms from the validators, with real processes and real TCP on one machine.

    bench/far-reader.py --reader target/release steady faults

It runs in a network namespace of its own, so it needs root, `ip`, `tc` and /dev/net/tun. The packets that validators send
the reader pass through this script, which holds each for the whole round trip. The gateways are next to the validators, so a
seal reaches the reader just when it would if they were as far away as the reader is. Links start cold, as on a real network.
"""

import argparse
import fcntl
import heapq
import itertools
import json
import math
import multiprocessing
import os
import re
import select
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROUND_TRIPS_S = (0.020, 0.040, 0.080)
#: The validators' address as the reader knows it.
FAR = "127.0.0.2"
#: In `faults`, the nearest validators are killed and later frozen. Then one connection to a near one stalls at a time.
#: Nothing strikes after the 18th second, so that what the reader does to itself shows.
FAULTS = [{"kind": "kill", "at_s": 3, "for_s": 2}, {"kind": "pause", "at_s": 7, "for_s": 2}]
STALLS_S = [(11, 12.5), (13, 13.2), (14, 14.8), (16, 17.2)]
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def open_detour(mtu, congestion):
    """Returns a device that gets every packet from `FAR`, and delivers what is written to it."""
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"detour", IFF_TUN_NO_PI))
    for command in f"""
        ip link set lo up
        sysctl -q net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.accept_local=1 net.ipv6.conf.all.disable_ipv6=1
        ip link set detour mtu 65000 txqueuelen 20000 up
        ip route add local {FAR} dev lo table local src 127.0.0.1 mtu lock {mtu}
        ip route replace local 127.0.0.1 dev lo table local congctl {congestion}
        tc qdisc add dev lo clsact
        tc filter add dev lo egress protocol ip u32 match ip src {FAR}/32 action mirred egress redirect dev detour
        """.strip().splitlines():
        subprocess.run(command.split(), check=True)
    return device


def carry(device, round_trips, stalls):
    """Delays packets by their source port. A stall is a start, an end, a port, and which of its two connections stops."""
    on_the_way, order, connections = [], itertools.count(), {port: [] for port in round_trips}
    while True:
        select.select([device], [], [], max(0, on_the_way[0][0] - time.time()) if on_the_way else None)
        now = time.time()
        stalls = [stall for stall in stalls if stall[1] > now]
        try:
            for _ in range(64):
                packet = os.read(device, 1 << 16)
                source, destination = struct.unpack_from("!HH", packet, 20)
                if destination not in connections[source]:
                    connections[source] = sorted([*connections[source][-1:], destination])
                which = (source, connections[source].index(destination))
                leaves = stalls[0][1] if stalls and stalls[0][0] <= now and stalls[0][2:] == which else now
                heapq.heappush(on_the_way, (leaves + round_trips[source], next(order), packet))
        except BlockingIOError:
            pass
        while on_the_way and on_the_way[0][0] <= now:
            os.write(device, heapq.heappop(on_the_way)[2])


def plan_stalls(ports, start):
    connections = itertools.cycle(itertools.product(ports, (0, 1)))
    return [(start + begins, start + ends, *connection) for (begins, ends), connection in zip(STALLS_S, connections)]


def percentile_ms(histograms, share):
    buckets = sorted(bucket for histogram in histograms for bucket in histogram["buckets"])
    counts = list(itertools.accumulate(count for _, count in buckets))
    return next(value for (value, _), count in zip(buckets, counts) if count >= share * counts[-1]) // 1000


def summary(watched, start, seconds):
    def during(name):
        return [value for second, value in watched[name].items() if start <= int(second) < start + seconds]

    waits, received = during("payee"), during("received_bytes")
    cpu = [sample for sample in watched["process"] if start <= sample[0] / 1e6 <= start + seconds]
    return (
        "payee p50 {} p99 {} p99.9 {} max {}".format(*(percentile_ms(waits, share) for share in (0.5, 0.99, 0.999, 1)))
        + f", lag p99 {percentile_ms(during('past_perfect_lag'), 0.99)} ms"
        + f", {(cpu[-1][1] - cpu[0][1]) / (cpu[-1][0] - cpu[0][0]):.2f} cores, {cpu[-1][2] >> 20} MiB"
        + f", {(received[-1] - received[0]) / (len(received) - 1) / 1e6:.1f} MB/s"
        + f"\n    p99 by second: {' '.join(str(percentile_ms([second], 0.99)) for second in waits)}"
    )


def run(args, device, case, folder):
    def lab(*options, programs=args.programs):
        command = [programs / "tallyline-lab", *map(str, options)]
        return subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def tell(process, number):
        print(number, file=process.stdin, flush=True)

    places = [f"--on={role}=127.0.0.1" for role in ("validator", "gateway")]
    sizes = [f"--validators={args.validators}", "--gateways=4", "--archives=0", "--set=validator.retention_s=5"]
    lab("plan", "--dir=net", *sizes, *places).communicate()
    for config in folder.glob("net/config/validator-*.toml"):
        config.write_text(config.read_text().replace('listen = "127.0.0.1', 'listen = "0.0.0.0'))
    network = (folder / "net/network.toml").read_text()
    ports = [int(port) for port in re.findall(r'\[\[validators\]\][^[]*?address = ".*:(\d+)"', network)]
    (folder / "far.toml").write_text(re.sub("127.0.0.1(?=:({})\")".format("|".join(map(str, ports))), FAR, network))

    struck = [{**fault, "validators": list(range((args.validators - 1) // 5))} for fault in FAULTS]
    (folder / "faults.json").write_text(json.dumps(struck if case == "faults" else []))
    host = lab("host", "--dir=net", "--host=127.0.0.1", "--faults=faults.json", "--kill-at-end")
    host.stdout.readline()

    start = math.ceil(time.time() + args.lead_s)
    round_trips = {port: ROUND_TRIPS_S[3 * index // len(ports)] for index, port in enumerate(ports)}
    stalls = plan_stalls(ports[: len(ports) // 3], start) if case == "faults" else []
    carrier = multiprocessing.get_context("fork").Process(target=carry, args=(device, round_trips, stalls), daemon=True)
    carrier.start()
    watch = lab("watch", "--network=far.toml", "--until-told", "--save=watch.json", programs=args.reader or args.programs)
    try:
        tell(host, start)
        load = [f"--rate={args.rate}", f"--seconds={args.seconds}", f"--start-at={start}", f"--presign={args.rate * args.seconds}"]
        paid = json.loads(lab("load", "--network=net/network.toml", "--no-check", "--json", *load).communicate()[0])
        tell(watch, paid["honest_confirmed"])
        watch.communicate()
    finally:
        watch.kill()
        carrier.kill()
        host.terminate()
        host.wait()
    watched = json.loads((folder / "watch.json").read_text())["watched"]
    missing = paid["honest"] - sum(count for second in watched["payee"].values() for _, count in second["buckets"])
    print(f"{case}: {missing} missing, near payer p99 {paid['p99_ms']:.0f}, {summary(watched, start, args.seconds)}", flush=True)


def main():
    if "IN_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=["steady", "faults"])
    parser.add_argument("--programs", type=lambda text: Path(text).resolve(), default="target/release")
    parser.add_argument("--reader", type=lambda text: Path(text).resolve(), help="other programs, for the reader alone")
    parser.add_argument("--validators", type=int, default=6)
    parser.add_argument("--rate", type=int, default=120_000)
    parser.add_argument("--seconds", type=int, default=25)
    parser.add_argument("--lead-s", type=int, default=5, help="the time for connecting and signing")
    parser.add_argument("--mtu", type=int, default=1500, help="of the reader's links")
    parser.add_argument("--congestion", default="cubic", help="how TCP finds its pace")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    device = open_detour(args.mtu, args.congestion)
    for case in args.cases:
        with tempfile.TemporaryDirectory() as folder:
            run(args, device, case, Path(folder))


if __name__ == "__main__":
    main()
