"""A bank sets a daily limit while a larger payment of that account is on its way. The payment dies with some yeses, so the wallet must
cancel its range before it pays again. But the allowance now ends at the daily limit, and the wallet signs no cancel that goes beyond it.
From then on it can pay nothing at all, though the balance and the day's limit are unused. No node fails.

That breaks E2 and P9 (no money is stuck), D7 (a conflict never locks an account) and B6.
`--control` sets the limit before the large payment is tried."""

from bank_rig import *


def story():
    net = Net().spread(0.3)
    net.banks[0].set(network=str(with_one_gateway(net, 0)))
    net.start()
    alice, shop = Wallet(net, "alice", 0, 1_000_000), Wallet(net, "shop", 1)
    alice.view = with_one_gateway(net, 1)
    alice.paid(shop, 10, "first")
    time.sleep(2)
    answers = []
    limiting = beside(lambda: answers.append(insist(alice, "/daily-limit", {"amount": "100000"})))
    limiting.join() if CONTROL else time.sleep(0.03)
    car = alice.pay(shop, 500_000, "car")
    limiting.join()
    need(answers[0][0] == 200, f"no limit: {answers}")
    need(car.code != 0, "the large payment came first")
    print("the large payment:", car)
    time.sleep(6)
    for attempt in range(3):
        if (tea := alice.pay(shop, 300, "tea", "--timeout-s", 10)).code == 0:
            return "the account pays within its limit"
        reclaim = alice.run("wallet", "reclaim")
    books = alice.books()
    raise Bug(
        f"3.00 EUR cannot be paid, with balance {books['balance']}, paid {books['paid']} and daily_limit {books['daily_limit']}.\n"
        f"  pay: {tea}\n  reclaim: {reclaim}\n  balance: {alice.balance()}"
    )


main(story)
