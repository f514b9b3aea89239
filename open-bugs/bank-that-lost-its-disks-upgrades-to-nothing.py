"""A bank loses both disks between steps 1 and 4 of "From format 1". `migrate` exits with 0, and the bank, started on empty folders as
"Restoring a bank" says, is ready with no accounts, and pays its customers' money back. Repeating every order gives a wrong balance.
F30, F46, E2, B19, D30. --control loses only `data`."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    a, b = Wallet(net, "a", 0, 1000), Wallet(net, "b", 1, 1000)
    B = b.bank
    b.paid(a, 900, "bill")
    u = Upgrade(net).stop(1).nodes().close().bank(a.bank).wallets(a, b)
    empty(B.data)
    CONTROL or empty(B.mirror)
    m = Ran("migrate", "--config", B.config, "--statements", u.books)
    if m.code or not until(B.start().ready, 20):
        return f"it is refused: {m}"
    st = status(net).code
    a.paid(b, 5, "after")
    time.sleep(3)
    back = a.books()["balance"] == "1900"
    b.order("")
    b.deposit("first", 1000)
    has = b.books()["balance"]
    over = b.pay(a, 1000, "again", "--timeout-s", 3).code == 0
    facts = f"migrate said {m.out.strip()[:40]!r}; status exits {st}; a payment to its customer went back: {back}; after repeating its orders, an account that had paid 900 of 1000 has {has}; 1000 more confirmed: {over}"
    if back or over:
        raise Bug(facts)
    return facts


main(story)
