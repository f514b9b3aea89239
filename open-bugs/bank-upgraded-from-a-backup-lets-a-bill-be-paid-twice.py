"""The bank is upgraded from a backup that predates an account. The operator repeats the orders and follows step 5. The account has no
`paid_before`, so a wallet backup signs an old bill again while the archives are down. D3, D37. --control keeps the journal."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    B = net.banks[0]
    Wallet(net, "e", 0, 50)
    B.stop(signal.SIGTERM)
    shutil.copytree(B.mirror, DIR / "bk")
    ready(B.start())
    a, b = Wallet(net, "a", 0, 1000), Wallet(net, "b", 1)
    a.paid(b, 1, "warm")
    shutil.copytree(a.dir, DIR / "abk")
    [v.kid.send_signal(signal.SIGSTOP) for v in net.validators[:2]]
    need(a.pay(b, 300, "bill", "--timeout-s", 1).code, "no time-out")
    [v.kid.send_signal(signal.SIGCONT) for v in net.validators[:2]]
    need(until(lambda: b.balance().get("spendable") == 301, 20), "it did not confirm")
    u = Upgrade(net).stop(1).nodes().close()
    if not CONTROL:
        empty(B.data)
        shutil.rmtree(B.mirror)
        shutil.copytree(DIR / "bk", B.mirror)
    u.bank(B).bank(b.bank).wallets(a, b)
    need(a.order("")[0] == 200 == a.deposit("first", 1000)[0], "orders")
    for it in u.undecided(B):
        need(it["why"] == "overdrawn" and a.order("/withdrawals/" + it["name"], {"amount": it["amount"]})[0] == 200, it)
    a.dir = DIR / "abk"
    u.wallets(a)
    [it.stop() for it in net.archives]
    r = a.pay(b, 300, "bill", "--timeout-s", 8)
    say(r)
    ready(*[it.start() for it in net.archives])
    say(a.pay(b, 300, "bill", "--timeout-s", 5))
    time.sleep(3)
    has = b.books()["balance"]
    if has != "301":
        raise Bug(f"the payee has {has} for bills of 301")
    return "paid once"


main(story)
