"""D18, D28. A round of a bank's scrub ends only if nothing was written while it rested, and it rests 19 times as long as the newest file took to
read. So under steady use it rereads that one file again and again, and never goes back to the older ones. Here the bank takes some ten deposits
a second, and its mirror loses an old file, which is not restored. The bank then does not come back from the loss of its own disk.
With `--control` the deposits stop. `--seconds N` is how long the repair is waited for.
"""

import contextlib
import http.client
import itertools
import re
import shutil
import sys
import threading
import time

from rig import Bug, Customer, fetch, need, run, wait

BANK = "bank-0"
# A file takes 65,536 records.
RECORDS = 65_536 + 8_000
SECONDS = int(sys.argv[sys.argv.index("--seconds") + 1]) if "--seconds" in sys.argv else 90


def main(net):
    customer, mirror, names = (Customer(net, 0).open(), net.dir / "mirrors" / BANK, itertools.count())
    headers = {"Authorization": f"Bearer {(net.dir / 'keys/bank-0.token').read_text().strip()}", "Content-Type": "application/json"}

    def deposit(until: threading.Event, pause: float) -> None:
        while not until.wait(0.1):
            with contextlib.suppress(OSError, http.client.HTTPException):
                line = http.client.HTTPConnection(net.http(BANK).removeprefix("http://"), timeout=20)
                while not until.wait(pause):
                    line.request("PUT", f"/v1/accounts/{customer.account}/deposits/{next(names)}", '{"amount": "1"}', headers)
                    line.getresponse().read()

    def depositors(count: int, pause: float) -> threading.Event:
        until = threading.Event()
        for _ in range(count):
            threading.Thread(target=deposit, args=(until, pause), daemon=True).start()
        return until

    def rounds_end() -> bool:
        return bool(re.search(r"^tallyline_bank_scrubbed_seconds [1-9]", fetch("GET", f"{net.http(BANK)}/metrics")[1], re.M))

    growing = depositors(200, 0)
    need(lambda: any(int(note.stem) > RECORDS for note in mirror.glob("*.owed")), "the journal has two files", 400)
    growing.set()
    net.stop(BANK)
    net.start(BANK)
    steady = depositors(1, 0.07)
    # The round that began with the bank has read the old file by now.
    time.sleep(5)
    if "--control" in sys.argv:
        steady.set()
        need(rounds_end, "the first round ends", 100)
    oldest, before = min(mirror.glob("*.log")), customer.limit()
    oldest.unlink()
    is_restored, has_ended = wait(oldest.exists, SECONDS), rounds_end()
    steady.set()
    limit = customer.limit()

    net.stop(BANK)
    shutil.rmtree(net.data(BANK))
    net.start(BANK, ready=False)
    wait(lambda: customer.limit() or not net.is_alive(BANK), 60)
    if not is_restored:
        raise Bug(
            f"in {SECONDS} s with {limit - before} deposits the file was not restored (a round has ended since the start: {has_ended}); "
            f"without its own disk the bank says: {net.log(BANK).splitlines()[-1][:200]}"
        )
    need(lambda: (customer.limit() or 0) >= limit, "the bank is back")
    return "the file was restored, and the bank came back from its mirror"


run(main)
