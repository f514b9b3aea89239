"""Under format 1 a payment reaches an account that is not open yet, and the bank pays it back. The network is upgraded, and the account
is then opened. The shop's till now shows the payer's old receipt as money received ("unrequested", returned 0), where it must say
"doubtful": the upgrade keeps no note of pay-backs from accounts that were not open. The account owns nothing.

It breaks D30 and E6, and "a till shows one that names no request as `doubtful` until its bank has ruled that out" (docs/operations.md).
--control opens the account before the upgrade."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    alice, shop, receipt = Wallet(net, "alice", 0, 10000), Wallet(net, "shop", 1, opened=False), DIR / "early.receipt"
    payment = alice.paid(shop, 500, "early", "--receipt", receipt)["id"]
    need(until(lambda: alice.books().get("received") == "500", 20), "the bank did not pay it back")
    need(not CONTROL or shop.order("")[0] == 200, "no account")
    Upgrade(net).all(alice, shop)
    need(until(lambda: shop.order("")[0] == 200, 30), "no account")
    accepted, watched = shop.run("wallet", "accept", receipt), shop.run("wallet", "watch", "--count", 1, limit=15)
    shown = [it.last.get("disposition") for it in (accepted, watched)]
    facts = f"`wallet accept` exits with {accepted.code}, it and `wallet watch` say {shown}, with {watched.last.get('returned')} returned"
    facts += f"; the shop owns {shop.books()['balance']}, and the payer {alice.books()['balance']} of 10000"
    facts += f"; a deposit under the payment's id gets {shop.deposit(payment, 500)[0]}"
    if (accepted.code == 0 and shown[0] == "unrequested") or (
        shown[1] == "unrequested" and watched.last.get("returned") != 500
    ):
        raise Bug(facts)
    return facts


main(story)
