"""One lying archive of two makes the honest one skip records that their validators still have, if those are out of reach for two seconds.

A log is skipped on the word of "every other archive", which is then the liar alone, and as far as it likes. The heads that make a log count as
stuck are not verified either. The honest archive refills with `skip_lost_history` while the validators are paused, and lacks confirmed sales for good.

With `--no-option` history was skipped earlier, while one validator was away, and the option is out again. The liar names a record far beyond that log's
end. The validator returns and is not read, no alarm shows, and with one other validator down the honest archive confirms nothing.

With `--control` the other archive's answers are passed on unchanged.
"""

import asyncio
import contextlib
import re
import shutil
import signal
import sys
import threading
import time
import tomllib

from rig import ARCHIVES, VALIDATORS, Bug, Customer, SecretKey, call, fetch, need, run, wait

from blackbox.protocol.wire import integer, listed
from blackbox.record.impostors.link import Link

HEADS, RECORDS, FIRST_HELD = b"\1", b"\2", b"\7"
FAR = 2**40


def lie(net, answers: dict[bytes, bytes]) -> None:
    """From its next start, archive-0 gets these in place of archive-1's answers of the same kinds."""
    text = (net.dir / "network.toml").read_text()
    real = tomllib.loads(text)["archives"][1]["address"]
    key = SecretKey(bytes.fromhex(tomllib.loads((net.dir / "keys/archive-1.key").read_text())["link"]))
    answers = {} if "--control" in sys.argv else answers

    async def carry(source, sink, changes):
        with contextlib.suppress(OSError, EOFError):
            while frame := await source.receive():
                sink.send(frame[:1] + changes.get(frame[:1], frame[1:]))

    async def serve(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            far_reader, far_writer = await asyncio.open_connection(*real.split(":"))
            near, far = Link(reader, writer), Link(far_reader, far_writer)
            with contextlib.closing(far_writer):
                await asyncio.gather(near.accept(key), far.connect(key))
                both = [asyncio.create_task(it) for it in (carry(near, far, {}), carry(far, near, answers))]
                await asyncio.wait(both, return_when=asyncio.FIRST_COMPLETED)

    loop = asyncio.new_event_loop()
    port = loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", 0)).sockets[0].getsockname()[1]
    threading.Thread(target=loop.run_forever, daemon=True).start()
    (view := net.root / "view.toml").write_text(text.replace(f'"{real}"', f'"127.0.0.1:{port}"'))
    net.configure("archive-0", lambda config: re.sub(r"(?m)^network = .*", f'network = "{view}"', config))


def logs(net, archive: str) -> list[dict]:
    return call("GET", f"{net.http(archive)}/v1/status")[1]["validators"]


def metric(net, name: str, figure: str) -> float:
    return float(re.search(rf"^tallyline_{figure} (\S+)", fetch("GET", f"{net.http(name)}/metrics")[1], re.M)[1])


def with_the_option(net):
    payer, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    sales = [payer.pay(shop, 1) for _ in range(5)]
    need(lambda: all(net.has_receipt(it, sale) for it in ARCHIVES for sale in sales), "both archives have the sales")
    time.sleep(1)
    lie(net, {RECORDS: listed([]), FIRST_HELD: listed([b"\1" + integer(log["next"] - 1) for log in logs(net, "archive-1")])})
    net.stop("archive-0")
    shutil.rmtree(net.data("archive-0"))
    net.skip_lost_history("archive-0", True)
    for name in VALIDATORS:
        net._signal(net.nodes[name], signal.SIGSTOP)
    net.start("archive-0", ready=False)
    time.sleep(5)
    for name in VALIDATORS:
        net._signal(net.nodes[name], signal.SIGCONT)
    need(lambda: net.is_ready("archive-0"), "the archive is ready", 60)
    net.stop("archive-0")
    net.skip_lost_history("archive-0", False)
    net.start("archive-0")
    if not wait(lambda: all(net.has_receipt("archive-0", sale) for sale in sales), 15):
        firsts = [int(metric(net, name, "validator_first_sequence")) for name in VALIDATORS]
        holes, answer = sum(bool(log["whole_since"]) for log in logs(net, "archive-0")), call("GET", f"{net.http('archive-0')}/v1/payments/{sales[0].id}")
        raise Bug(f"the validators hold their logs from {firsts}; the ready archive has holes in {holes} logs, and says of a confirmed sale {answer}")
    return "the archive has every sale"


def without_the_option(net):
    payer, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    net.shorten_retention()
    net.prune()
    net.stop("validator-5", *ARCHIVES)
    for archive in ARCHIVES:
        shutil.rmtree(net.data(archive))
        net.skip_lost_history(archive, True)
    net.start(*ARCHIVES)
    net.stop(*ARCHIVES)
    for archive in ARCHIVES:
        net.skip_lost_history(archive, False)
    unsigned = integer(5) + integer(1) + integer(1) + bytes(64) + b"\0" + bytes(64)
    only_last = lambda item: listed([b"\0"] * 5 + [b"\1" + item])
    lie(net, {HEADS: only_last(unsigned), RECORDS: listed([]), FIRST_HELD: only_last(integer(FAR))})
    net.start(*ARCHIVES)
    time.sleep(6)
    net.start("validator-5")
    need(lambda: logs(net, "archive-1")[5]["next"], "a truthfully informed archive reads the validator that has returned", 40)
    wait(lambda: logs(net, "archive-0")[5]["next"], 10)
    net.stop("validator-0")
    sale = payer.pay(shop, 1)
    if not wait(lambda: net.has_receipt("archive-0", sale), 30):
        state = call("GET", f"{net.http('archive-0')}/v1/payments/{sale.id}")[1].get("state")
        skips = [line for line in net.log("archive-0").splitlines() if str(FAR) in line][:1]
        stuck = metric(net, "archive-0", "archive_stuck_logs")
        raise Bug(f"30 s after its receipt a sale is {state}; ready {net.is_ready('archive-0')}, stuck_logs {stuck}, log 5 {logs(net, 'archive-0')[5]}, {skips}")
    return "the archive reads the validator that has returned, and confirms the sale"


run(without_the_option if "--no-option" in sys.argv else with_the_option)
