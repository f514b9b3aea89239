"""An account is frozen. An unfreeze with `?replaces=` is held up on its way. The bank then decides that the account
must stay frozen: it reads the generation, orders a freeze with `?replaces=`, and gets 200. The old unfreeze arrives after that, is
carried out all the same, and the holder pays. An order that changes nothing is acknowledged without a new generation, so it fences nothing.

That breaks D65 (a late copy of an order with `replaces` undoes no newer one) and E4 (nothing is confirmed after an acknowledged freeze).
`--control` delays nothing."""

from bank_rig import *


def story():
    net = Net().start()
    bank, alice, bob = net.banks[0], Wallet(net, "alice", 0, 100_000), Wallet(net, "bob", 1)
    slow = "http://" + relay(BASE + 70, bank.http, 0 if CONTROL else 4)
    generation = insist(alice, "/frozen")[1]["generation"]
    answers = []
    late = beside(
        lambda: answers.append(
            call(
                f"{slow}/v1/accounts/{alice.account}/frozen?replaces={generation}",
                "DELETE",
                token=bank.token,
                timeout=30,
            )
        )
    )
    time.sleep(2)
    status, account = insist(alice, f"/frozen?replaces={alice.books()['generation']}")
    need((status, account.get("state")) == (200, "frozen"), f"no freeze: {account}")
    need(CONTROL or not answers, "the unfreeze was not late")
    late.join()
    paid = alice.pay(bob, 100_000, "everything")
    if paid.code == 0 or alice.books()["state"] != "frozen":
        raise Bug(
            f"after the acknowledged freeze the older unfreeze got {answers[0][0]}, the account is {alice.books()['state']}, and a payment is {paid.last.get('state')}"
        )
    return "the account stays frozen"


main(story)
