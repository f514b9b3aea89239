"""A wage is paid in a wrong amount, and the employee pays it back in full. The corrected file is refused as a whole, on every run, because
"this one can be paid once that has been paid back in full", which it has. With `--other-device`, a plain `pay` from a wallet that has
only just learnt of the first payment says the same. Breaks D43, and protocol.md's "A bill may be paid in another amount once receipts
show that its payee has paid the first back in full". `--control` corrects it with a plain `pay` on the first device."""

from wallet_rig import *


def story():
    net = Net().start()
    firm, worker = Wallet(net, "firm", 0, 100000), Wallet(net, "worker", 1)
    first = batch(firm, sheet("wages.csv", [(worker, 5000, "wage january")]))
    need(first.code == 0 and worker.run("refund", "--payment", first.rows[0]["id"]).code == 0, "no refund")
    need(until(lambda: owned(firm) == 100000, 20), "the money did not come back"), time.sleep(1)
    if CONTROL or "--other-device" in sys.argv:
        ran = (firm if CONTROL else device(firm, "laptop")).pay(worker, 4500, "wage january")
    else:
        ran = batch(firm, sheet("wages.csv", [(worker, 4500, "wage january")]))
    if ran.code != 0 and "once that has been paid back" in ran.err:
        raise Bug(f"it has been paid back in full, but: {ran.err.strip()}")
    return ran


main(story)
