"""Checks Tallyline's promises from outside. Exits with 1 if one was broken. See blackbox/README.md."""

import argparse
import asyncio
import json
import signal
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .check import judge
from .record import EXTRAS, Recording, beside, new_session
from .watch import watch


def _record(options) -> bool:
    keys, tallyline = options.keys or options.network.parent / "keys", str(options.bin / "tallyline")
    session = new_session(options.network, keys, options.out, tallyline, options.seed)
    session.suspects = set(options.suspect)
    asyncio.run(Recording(session, options.also).run(options.seconds, options.rate, options.until_told))
    return True


def _beside(options) -> bool:
    keys, tallyline = options.keys or options.network.parent / "keys", str(options.bin / "tallyline")
    session = beside.LargeSession(options.network, keys, options.out, tallyline, options.seed, options.bank)
    # So that a recording that is cut short still stops its reader.
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    if options.reader:
        audits = options.audit_at_s, options.audit_archive
        asyncio.run(beside.reader(session, options.reader, options.log, *audits, options.overtime_s, options.nice))
    else:
        faults = json.loads(options.faults.read_text()) if options.faults else []
        asyncio.run(
            beside.customers(session, faults, options.seconds, options.rate, options.patience_s, options.overtime_s)
        )
    return True


def _watch(options) -> bool:
    asyncio.run(watch(options.network, options.faults, options.out, options.start_at, options.seconds))
    return True


def _check(options) -> bool:
    with ProcessPoolExecutor(min(4, len(options.folders))) as pool:
        results = list(pool.map(judge, options.folders))
    for result, folder in zip(results, options.folders):
        result.save(folder)
        print(result.line())
    return all(result.is_good for result in results)


def _promises(options) -> bool:
    # It needs the whole repository, and a recording machine has only this folder.
    from . import promises

    if options.list:
        print("\n".join(promises.chosen(options.names)))
        return True
    if options.table:
        return promises.report(options.table)
    # A shell starts a background job deaf to SIGINT, and the runs would inherit that.
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)
    return promises.check(promises.chosen(options.names), options.out, options.scale, options.jobs)


def main() -> int:
    def path(text: str) -> Path:
        return Path(text).resolve()

    shared = argparse.ArgumentParser(add_help=False)
    shared.add_argument("--bin", type=path, default="target/release", help="the folder of the programs")
    shared.add_argument("--seed", type=int, default=1)
    parser = argparse.ArgumentParser(prog="python3 -m blackbox", description=__doc__)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("promises", help="run everything here, and say of each promise whether it held")
    command.set_defaults(run=_promises)
    command.add_argument(
        "names", nargs="*", help="only these: `release`, `heavy/power`, `power`, `heavy`, `local`, `stories`"
    )
    command.add_argument("--out", type=path, help="the folder for the results, which add to those that it has")
    command.add_argument("--scale", type=float, help="of the heavy rates [default: what a run with no fault carries]")
    command.add_argument("--jobs", type=int, default=1, help="runs side by side, each on its share of the cores")
    command.add_argument("--list", action="store_true", help="only name the runs")
    command.add_argument("--table", type=path, metavar="OUT", help="only print the table of this folder's results")

    command = commands.add_parser("record", parents=[shared], help="use a running network, and write down what happens")
    command.set_defaults(run=_record)
    command.add_argument("--network", type=path, required=True)
    command.add_argument(
        "--keys", type=path, help="the folder of bank-N.token [default: keys, beside the network file]"
    )
    command.add_argument("--out", type=path, required=True)
    command.add_argument("--seconds", type=float, required=True)
    command.add_argument("--until-told", action="store_true", help="go on after that until the standard input ends")
    command.add_argument("--rate", type=float, default=20, help="plain payments a second, besides all the mischief")
    command.add_argument("--suspect", type=int, action="append", default=[], help="a validator that may hide votes")
    extras = "; ".join(f"{name}: {what}" for name, what in EXTRAS.items())
    command.add_argument("--also", action="append", default=[], choices=EXTRAS, help=extras)

    command = commands.add_parser("beside", parents=[shared], help="record beside a large load, for bench/machines.py")
    command.set_defaults(run=_beside)
    command.add_argument("--network", type=path, required=True)
    command.add_argument("--keys", type=path, help="the folder of bank-N.key [default: keys, beside the network file]")
    command.add_argument("--out", type=path, required=True)
    command.add_argument("--bank", type=int, help="a running bank for the customers [default: they stand in for one]")
    command.add_argument("--reader", metavar="NAME", help="run a full reader, instead of the customers")
    command.add_argument("--log", type=int, action="append", default=[], help="a reader copies this validator's log")
    command.add_argument("--audit-at-s", type=float, help="a reader audits the log as it is then, from two sources")
    command.add_argument("--audit-archive", type=int, help="a reader audits the whole run at its end, from this one")
    command.add_argument("--nice", type=int, default=10, help="how far a reader's audits give way to other processes")
    command.add_argument("--faults", type=path, help="what `tallyline-lab host` was given")
    command.add_argument("--seconds", type=float, default=30)
    command.add_argument("--rate", type=float, default=12, help="plain payments a second, besides all the mischief")
    command.add_argument("--patience-s", type=float, default=10, help="how long to wait for receipts after the end")
    command.add_argument("--overtime-s", type=float, default=0, help="more time for the wallet, its till and audits")

    command = commands.add_parser("watch", help="write down when faults that someone else carries out begin and end")
    command.set_defaults(run=_watch)
    command.add_argument("--network", type=path, required=True)
    command.add_argument("--faults", type=path, required=True, help="the faults to expect: see the README")
    command.add_argument("--start-at", type=float, required=True, help="the Unix time from which they count")
    command.add_argument("--out", type=path, required=True)
    command.add_argument("--seconds", type=float, required=True)

    command = commands.add_parser("check", help="judge records")
    command.set_defaults(run=_check)
    command.add_argument("folders", type=path, nargs="+")

    options = parser.parse_args()
    if sys.version_info < (3, 12):  # Before that, the event loop stops to start a thread for every command.
        asyncio.set_child_watcher(asyncio.PidfdChildWatcher())
    return 0 if options.run(options) else 1


if __name__ == "__main__":
    sys.exit(main())
