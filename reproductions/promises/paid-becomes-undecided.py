"""B19, D33. A till with no mirror calls a request paid, and is put back from a backup in which the request is open. Every archive is honest and up,
and the payment was seconds ahead of the expiry. After the expiry the request is undecided, until the merchant settles it. The money is kept.
"""

import shutil
import time

from rig import TALLYLINE, now, wait_until
from small import main, need


def story(net):
    folder, backup = net.dir / "wallets" / "bob", net.folder / "backup"
    order = ("request", "--wallet", folder, "--amount", 100, "--reference", "order", "--expires-in-s", 8)
    state = lambda: net.command(*order)["lines"][0]["state"]  # noqa: E731

    def outcome() -> str:
        till = net.spawn("till", [TALLYLINE, "wallet", "watch", "--wallet", folder, "--network", net.file])
        wait_until(lambda: state() != "open", 60, 0.2)
        till.kill()
        till.wait()
        return state()

    request = net.command(*order)["lines"][0]
    shutil.copytree(folder, backup)
    bill = ("--to", request["payee"], "--amount", 100, "--reference", request["reference"])
    need(net.command("pay", "--wallet", net.dir / "wallets" / "alice", *bill)["code"] == 0, "no payment")
    first = outcome()
    shutil.rmtree(folder)
    backup.rename(folder)
    time.sleep(max(0, request["expires_at"] - now()) / 1e6 + 2)
    return (second := outcome()) != first, f"the request was {first}, and from the backup it is {second}"


main(story)
