"""`wallet list --direction out` reaches no archive, so it lacks what another device has paid. It gives no warning, and exits with 0.
Breaks B19 (a wallet catches up before it answers, or says that it is behind). `--control` leaves the archives in reach."""

from wallet_rig import *


def story():
    net = Net().start()
    phone, shop = Wallet(net, "phone", 0, 100000), Wallet(net, "shop", 1)
    phone.balance()
    paid = device(phone, "tablet").paid(shop, 4500, "rent")
    with cut_off(phone, [] if CONTROL else net.archives):
        ran = as_text(phone, "wallet", "list", "--direction", "out")
    if ran.code == 0 and paid["id"] not in ran.out and not ran.err.strip():
        raise Bug("the list lacks a confirmed payment, and there is no warning")
    return ran


main(story)
