"""Once an account has had any change, such as a daily limit, each withdrawal from it sends a revoking cancel. That takes a fresh point above
2^63, which no floor ever passes, so every validator keeps one more range for good and counts it against `ranges_a_bank`. With that set to
64, a bank with two customers uses up its quota by withdrawals alone. It can then freeze nobody, and its second customer cannot pay.
The default quota, 2^26, only takes longer.

That breaks docs/operations.md (holes take memory for an hour; the quota is for accounts and holes), F29 and B6.
`--control` sets no daily limit."""

from bank_rig import *


def story():
    net = Net()
    for node in net.validators:
        node.config.write_text(node.config.read_text() + "\n[tuning]\nranges_a_bank = 64\n")
    net.start()
    alice, bob, made = Wallet(net, "alice", 0, 100_000), Wallet(net, "bob", 0, 100_000), 0
    need(CONTROL or insist(alice, "/daily-limit", {"amount": "50000"})[0] == 200, "no limit")
    while made < 100 and insist(alice, f"/withdrawals/fee-{made}", {"amount": "1"}, seconds=5)[0] == 200:
        made += 1
    paid, frozen = bob.pay(alice, 5, "tea", "--timeout-s", 3), insist(alice, "/frozen", seconds=10)
    if made < 100 or paid.code or frozen[0] != 200:
        raise Bug(f"after {made} withdrawals, a freeze gets {frozen[0]}, and another customer's first payment: {paid}")
    return "100 withdrawals, a payment and a freeze were made"


main(story)
