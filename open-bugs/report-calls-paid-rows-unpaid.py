"""A batch is paid, and the wallet is then put back from a backup of the day before. The batch is run again while the wallet reaches no
archive. Its report, which replaces the true one, calls every paid row `not_signed`: by docs/payroll.md, "Not paid yet".
Breaks D53 ("however often it is killed or put back from a backup … the report is true"). `--control` reaches the archives."""

from wallet_rig import *


def story():
    net = Net().start()
    firm, worker = Wallet(net, "firm", 0, 100000), Wallet(net, "worker", 1)
    firm.paid(worker, 1, "first")
    backup, wages = (
        device(firm, "backup", whole=True),
        sheet("wages.csv", [(worker, 1000, f"wage {it}") for it in "abc"]),
    )
    need(batch(firm, wages).code == 0 and until(lambda: owned(worker) == 3001, 20), "the batch was not paid")
    with cut_off(backup, [] if CONTROL else net.archives):
        print(ran := batch(backup, wages), *ran.rows, sep="\n")
    if any(it["state"] in ("not_signed", "failed") for it in ran.rows):
        raise Bug(f"all three rows are paid, and the report says {[it['state'] for it in ran.rows]}")
    return [it["state"] for it in ran.rows]


main(story)
