"""A running bank is cut off from the archives, and its customer is paid 50 EUR. Twenty seconds later the bank's own `/ready` says that it
is not crediting. Yet it answers with no `horizon` and no `catching_up`: the balance is 0, the page of events is empty and the last,
the payment "has not been credited", and a withdrawal gets the final answer 409 "the account has only 0".

That breaks D21 (a bank that is behind says so), docs/bank.md ("a page has a `horizon` while the bank may still lack earlier payments")
and B18 (no client is told anything false). `--control` cuts nothing."""

from bank_rig import *


def story():
    net = Net()
    bank, lines = net.banks[0], lines_to_archives(net, net.banks[0], BASE + 70)
    net.start()
    alice, bob = Wallet(net, "alice", 0), Wallet(net, "bob", 1, 100_000)
    need(until(lambda: "horizon" not in alice.books(), 30), "the bank never caught up")
    CONTROL or [line.cut() for line in lines]
    paid = bob.paid(alice, 5000, "rent")
    time.sleep(20)
    issued_at = next(it["issued_at"] for it in events(net.banks[1])[0] if it["id"] == paid["id"])
    print("/ready:", call(bank.http + "/ready"))
    warns = lambda answer: answer.get("code") == "catching_up" or answer.get("horizon", 0) >= issued_at
    account, (_, page) = alice.books(), ask(bank, "events")
    credit = order(alice, f"/credits/{paid['id']}?issued_at={issued_at}", method="GET")
    withdrawal = order(alice, "/withdrawals/cash", {"amount": "100"})
    need(account and page and credit[0] and withdrawal[0], "the bank does not answer")
    wrong = [
        what
        for what, is_right in {
            f"the balance is {account.get('balance')}": account.get("balance") == "5000" or warns(account),
            "the events lack the payment": any(it["id"] == paid["id"] for it in page.get("events", [])) or warns(page),
            f"the credit: {credit[0]} {credit[1].get('detail')}": credit[0] == 200 or warns(credit[1]),
            f"a withdrawal: {withdrawal[0]} {withdrawal[1].get('detail')}": withdrawal[0] == 200
            or warns(withdrawal[1]),
        }.items()
        if not is_right
    ]
    if wrong:
        raise Bug("20 s after a payment of 5000, and with no horizon: " + "; ".join(wrong))
    return "each answer is right, or says that the bank is behind"


main(story)
