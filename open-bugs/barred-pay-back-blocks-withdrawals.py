"""A suspended bank's new customer is paid from another bank just before her account is opened. The bank signs a pay-back, which validators
refuse, and goes on trying after the opening. Two withdrawals from that account, each repeated as the guide says, then get 503 for ever.
The refused pay-back is given up only when the account has no errand at all, and one withdrawal is always waiting. Freezing the account,
which the guide advises, does not help.

That breaks D44 (a suspension bars only payments to other banks), F29 and B18 (an order that is repeated gets an answer; nothing hangs for
good) and E2. `--control` opens the account before it is paid."""

from bank_rig import *


def story():
    net = Net().start()
    alice, bob = Wallet(net, "alice", 0, opened=CONTROL), Wallet(net, "bob", 1, 100_000)
    amend(net, "--suspend", 0)
    time.sleep(2)
    bob.paid(alice, 5000, "welcome")
    time.sleep(2)
    need(insist(alice, "")[0] == 200 and insist(alice, "/deposits/cash", {"amount": "700"})[0] == 200, "no account")
    time.sleep(2)
    answers, clerks = {}, []
    for name in ("fee", "card"):
        clerks.append(
            beside(
                lambda name: answers.update(
                    {name: insist(alice, f"/withdrawals/{name}", {"amount": "100"}, seconds=60)}
                ),
                name,
            )
        )
        time.sleep(3)
    need(insist(alice, "/frozen")[0] == 200, "no freeze")
    [clerk.join() for clerk in clerks]
    if answers["fee"][0] != 200:
        raise Bug(
            f"with every node up and 7.00 EUR deposited, a withdrawal of 1.00 EUR that was repeated for a minute still gets {answers['fee']}"
        )
    return "the withdrawals were made"


main(story)
