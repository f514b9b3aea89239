"""The bank is upgraded from a backup that predates an account. The operator repeats the orders and follows step 5. The account has no
`paid_before`, so its own up-to-date wallet calls a timed-out, confirmed payment `held_back`, even after restore and resume. D35, E6. --control keeps the journal."""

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
    for _ in range(2):
        r = a.pay(b, 300, "bill", "--timeout-s", 5)
        n = a.pay(b, 1, "new", "--timeout-s", 5)
        say(r)
        say(n)
        say(a.run("wallet", "restore", "--timeout-s", 5, limit=10))
        say(a.run("wallet", "resume", "--timeout-s", 5, limit=10))
        say(a.balance())
    first, a.dir = a.dir, DIR / "key"
    a.dir.mkdir()
    shutil.copy(first / "key.toml", a.dir)
    say("key only:", a.pay(b, 300, "bill", "--timeout-s", 5), a.pay(b, 1, "new", "--timeout-s", 5))
    facts = f"paid_before {a.books().get('paid_before')}; the retry exits {r.code}; a new bill exits {n.code}; the payee has {b.books()['balance']}"
    if r.code or n.code:
        raise Bug(facts)
    return facts


main(story)
