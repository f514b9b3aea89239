"""An office PC runs a batch of two rows while it is offline. Online again, it cancels the second, of 500.00. `wallet balance` on another
device, or on a wallet that is restored from the key, then shows 1,500.00 as spendable for an account that owns 1,000.00, with every node up and
no warning. The bank has raised the limit for the cancel, but these wallets learn no proof above the first row's range, which is still
unsettled. Breaks E2 (a balance is right "with any number of devices, backups and cancels") and D36.

With `--batch`, the second device's check therefore passes a file that the account cannot afford, and part of it is paid (D53).
`--control` cancels the first row instead."""

from wallet_rig import *


def story():
    net = Net().start()
    office, worker = Wallet(net, "office", 0, 100000), Wallet(net, "worker", 1)
    laptop = device(office, "laptop")
    need(office.balance()["spendable"] == laptop.balance()["spendable"] == 100000, "no balance")
    with cut_off(office):
        rows = batch(
            office, sheet("wages.csv", [(worker, 100, "expenses"), (worker, 50000, "wage")]), "--timeout-s", 1
        ).rows
    need(office.run("wallet", "cancel", rows[0 if CONTROL else 1]["id"]).code == 0, "the cancel failed")
    need(until(lambda: office.books().get("released", "0") != "0", 20), "the bank released nothing")
    time.sleep(6)
    if "--batch" in sys.argv:
        print(ran := batch(laptop, sheet("large.csv", [(worker, 40000, f"bonus {it}") for it in "abc"])))
        if 0 < ran.last.get("confirmed", 0) < 3:
            raise Bug(
                f"a file of 120000 passed the check against 100000, and {ran.last['confirmed']} of its 3 rows were paid"
            )
        return "nothing was paid"
    for wallet in laptop, device(office, "from-the-key"):
        print(wallet.name, shown := wallet.balance())
        if shown.get("spendable", 0) > owned(office) and not shown.get("unchecked"):
            raise Bug(f"the account owns {owned(office)}, and the {wallet.name} shows {shown}")
    return "the balances are right"


main(story)
