"""`wallet list --json` leaves out what another device has paid, with every node up. It exits with 0 and gives
no warning, while the same command without `--json` lists them. Breaks B19 (a wallet catches up before it answers, or says that it is
behind) and `wallet list --help` ("What the wallet lacks comes from the archives"). `--control` runs `wallet balance` first."""

from wallet_rig import *


def story():
    net = Net().start()
    phone, shop = Wallet(net, "phone", 0, 100000), Wallet(net, "shop", 1)
    paid = [phone.paid(shop, 100, "coffee")["id"], device(phone, "tablet").paid(shop, 4500, "rent")["id"]]
    time.sleep(2)
    CONTROL and phone.balance()
    ran = phone.run("wallet", "list")
    if ran.code == 0 and not ran.err.strip() and not set(paid) <= {it["id"] for it in ran.lines}:
        in_text = paid[1] in as_text(phone, "wallet", "list", "--direction", "out").out
        raise Bug(
            f"the list has {len(ran.lines)} of 2 confirmed payments, and no warning; without --json it has both: {in_text}"
        )
    return f"{len(ran.lines)} payments {ran.err}"


main(story)
