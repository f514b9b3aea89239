"""With one archive of three paused, a batch's rerun takes 3 s for every 8 rows that were partly refunded. --control: the archive is killed instead."""

import csv

from bank_rig import *


def story():
    net = Net().start()
    firm, bob = Wallet(net, "firm", 0, 100000), Wallet(net, "bob", 1)
    (DIR / "f.csv").write_text(
        "address;amount;reference\n" + "".join(f"{bob.account};10;inv {it}\n" for it in range(80))
    )
    run = lambda: firm.run("pay", "--batch", DIR / "f.csv", "--report", DIR / "r.csv")
    need(run().code == 0, "first run")
    for row in csv.DictReader((DIR / "r.csv").open()):
        need(
            until(lambda: bob.run("refund", "--payment", row["id"], "--amount", 3, "--number", 1).code == 0, 20),
            "refund",
        )
    time.sleep(2)
    net.archives[0].kid.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    again = run()
    if again.seconds > 10:
        raise Bug(again)
    return again


main(story)
