"""B6. Every gateway and one archive are frozen, and every validator is up. `tallyline pay` goes to the validators and shows the payment
within the second. It then waits for the archive, so a caller that waits for its exit has waited over a second.
"""

import signal
import statistics
import subprocess

from rig import TALLYLINE, now
from small import main, need


def story(net):
    alice, bob = (("--wallet", net.dir / "wallets" / name) for name in ("alice", "bob"))
    payee = net.command("wallet", "balance", *bob)["lines"][0]["account"]

    def pay(number: int) -> tuple[int, int]:
        argv = [TALLYLINE, "pay", *alice, "--to", payee, "--amount", 1, "--reference", number, "--network", net.file, "--json"]
        asked, process = now(), net.spawn("pay", argv, stdout=subprocess.PIPE)
        process.stdout.readline()
        shown = now()
        need(process.wait() == 0, "no payment")
        return (shown - asked) // 1000, (now() - asked) // 1000

    pay(0)
    net.signal(["archive-0", "gateway-0", "gateway-1"], signal.SIGSTOP)
    shown, exited = zip(*map(pay, range(1, 10)))
    what = f"`pay` showed the payment after {statistics.median(shown)} ms and exited after {statistics.median(exited)}, in the median"
    return max(exited) > 1000, f"{what}; the slowest took {max(shown)} and {max(exited)}"


main(story)
