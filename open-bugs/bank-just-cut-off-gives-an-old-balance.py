"""A bank is cut off from every node, and then its customer is paid. For 10 s it gives the old balance with no `horizon` (D21, F2).

--control: it is not cut off."""

from record_rig import *


def story():
    net = Scheme(clients=0, relayed=["bank"]).start()
    alice, bob = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 1)
    need(until(lambda: not bob.books().get("horizon"), 30), "the bank is behind already")
    CONTROL or net.lines(add=[[bob.bank.name, "*", "cut"]])
    time.sleep(0.5), alice.paid(bob, 400, "rent"), time.sleep(4)
    books = bob.books()
    if books.get("balance") == "0" and not books.get("horizon"):
        raise Bug("4 s after Bob was paid 400, his bank says 0 with no horizon")
    need("balance" in books or books.get("code") == "catching_up", books)
    return f"the bank says {books.get('balance')}, with the horizon {books.get('horizon')}"


main(story)
