"""D41. Strangers open connections to a validator faster than it closes those that it evicts, so for moments it has no descriptor left.
Its scrubber opens its files twice a second, and takes that failure for a failed disk. The hard limit on open files is 256, or $LIMIT.
The two must coincide, so it stops in about one run of three.
With `--control` the strangers only hold their share of the links.
"""

import asyncio
import collections
import itertools
import multiprocessing
import os
import resource
import socket
import struct
import sys
import time

from lines import link_port
from rig import Bug, run

from blackbox.record.impostors.link import Link

VALIDATOR, LIMIT, SECONDS = "validator-0", int(os.environ.get("LIMIT", 256)), 40


def churn(port: int, block: int) -> None:
    held, end = collections.deque(), time.monotonic() + SECONDS
    for at in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        held.append(sock := socket.socket())
        sock.setblocking(False)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        sock.bind((f"127.{block}.{at % 250}.{at // 250 % 200 + 1}", 0))
        sock.connect_ex(("127.0.0.1", port))
        if len(held) > 4000:
            held.popleft().close()


async def flood(net) -> float:
    ports, links = [link_port(net, VALIDATOR), int(net.http(VALIDATOR).rsplit(":", 1)[1])], []
    for at in range(LIMIT // 4 - 16):
        streams = await asyncio.open_connection("127.0.0.1", ports[0], local_addr=(f"127.9.{at % 250}.{at // 250 + 1}", 0))
        links.append(link := Link(*streams))
        await link.connect()
        link.send(b"\0" + net.network.id + b"\0\0\0")
        await link.receive()
    ports *= 0 if "--control" in sys.argv else 2
    strangers = [multiprocessing.Process(target=churn, args=(port, block)) for block, port in enumerate(ports, 1)]
    began = time.monotonic()
    for stranger in strangers:
        stranger.start()
    while net.is_alive(VALIDATOR) and time.monotonic() - began < SECONDS:
        await asyncio.sleep(0.1)
    for stranger in strangers:
        stranger.kill()
    return time.monotonic() - began


def main(net):
    net.stop(VALIDATOR)
    net.nodes[VALIDATOR]["argv"][:0] = ["prlimit", f"--nofile={LIMIT}:{LIMIT}"]
    net.start(VALIDATOR)
    took, log = asyncio.run(flood(net)), net.log(VALIDATOR)
    if not net.is_alive(VALIDATOR):
        raise Bug(f"the validator stopped after {took:.0f} s, and says: {log.splitlines()[-1][:300]}")
    return f"the validator runs, and was short of descriptors {log.count('Too many open files')} times"


resource.setrlimit(resource.RLIMIT_NOFILE, 2 * [resource.getrlimit(resource.RLIMIT_NOFILE)[1]])
run(main)
