"""D18. A validator starts without one old file, and its witness is at the end of a line of 2 MB/s (or $RATE), which is several times what the load needs.
It asks for the same entries twice a second until they have come, and every answer is sent in full, ahead of the acknowledgements of new seals.
The guide says that voting goes on meanwhile. With `--control` the line is wide. With `--witness` it is the witness that lost the file.
"""

import contextlib
import os
import re
import socket
import sys
import threading
import time

from lines import link_port
from rig import TALLYLINE, Bug, fetch, need, run

PAIR = VALIDATOR, WITNESS = "validator-0", "witness-0"
RATE = 1e9 if "--control" in sys.argv else float(os.environ.get("RATE", 2e6))
carried = 0


def pump(source, sink) -> None:
    global carried
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            carried += len(data)
            time.sleep(len(data) / RATE)
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def line(listener, port: int) -> None:
    while True:
        near = listener.accept()[0]
        with contextlib.suppress(OSError):
            far = socket.create_connection(("127.0.0.1", port))
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=(source, sink), daemon=True).start()


def main(net):
    loser, port = PAIR["--witness" in sys.argv], link_port(net, WITNESS)
    files = lambda: sorted(net.data(loser).glob("*.log"))
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=line, args=(listener, port), daemon=True).start()
    net.stop(*PAIR)
    net.configure(WITNESS, lambda text: "segment_kib = 5120\n" + text)
    through = lambda text: text.replace(f":{port}\"", f":{listener.getsockname()[1]}\"").replace("retention_s = 60", "retention_s = 3600")
    net.configure(VALIDATOR, lambda text: through(text) + "\n[tuning]\ncheckpoint_cycle_kib = 64\nsegment_kib = 5120\n")
    net.start(*PAIR)
    load = ["--rate", 800, "--seconds", 90, "--wallets", 200, "--no-check"]
    net.spawn([TALLYLINE.with_name("tallyline-lab"), "load", "--network", net.dir / "network.toml", *load], net.root / "load.log")
    need(lambda: len(files()) > 1 and files()[1].stat().st_size > 500_000, "a file is full", 60)

    net.stop(loser)
    size = files()[0].stat().st_size
    files()[0].unlink()
    net.start(loser, ready=False)
    metrics = lambda: fetch("GET", f"{net.http(VALIDATOR)}/metrics")[1]
    seals = lambda: re.findall(r"(?m)^tallyline_validator_seals\S* ([1-9]\S*)", metrics())
    need(lambda: "missing" in fetch("GET", f"{net.http(loser)}/ready")[1] or net.is_ready(loser), "it has started", 30)
    before, last, longest, end = carried, None, 0, time.monotonic() + 30
    since = time.monotonic()
    while (now := time.monotonic()) < end:
        longest = max(longest, now - since)
        if (count := seals()) != last:
            last, since = count, now
        time.sleep(0.05)
    said = f"the line carried {(carried - before) / 1e6:.0f} MB for a file of {size / 1e6:.0f} MB, and no seal was signed for {longest:.1f} s"
    if longest > 2 * size / RATE + 2:
        raise Bug(said)
    return said


run(main)
