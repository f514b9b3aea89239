#!/usr/bin/env python3
"""A shop gives up 150 sales at once, and repeats each DELETE after a 503, as docs/shop.md says. Its gateways are 100 ms away, there and
back, and no node is down. Most are still open after 100 s (D54, F65, D40). The control gives the same sales up four at a time."""
from shop_rig import *
from crowd import *

SALES, SECONDS = 150, 100


def story():
    net = Net().start()
    shop, customer = Wallet(net, "shop", 1, 100_000), Wallet(net, "customer", 0, 100_000)
    server = Shop(shop, far_from(net, "far", net.gateways, 0.1)).start()
    sales = {f"order-{it}": server.sell(f"order-{it}", 100, expires_in_s=900) for it in range(SALES)}
    done, tries, began = set(), collections.Counter(), time.monotonic()

    async def give_up(label, turns):
        async with turns:
            while label not in done and time.monotonic() < began + SECONDS:
                status, answer, _ = await ask(server, "DELETE", code_of(label))
                tries[status] += 1
                need(status in (0, 200, 503), f"{status} {answer}")
                done.add(label) if answer.get("state") == "given_up" else await asyncio.sleep(1)

    async def bill():
        await asyncio.sleep(15)
        return await ask(server, "POST", "/v1/payments", {"to": customer.account, "amount": "5", "reference": "a bill meanwhile"})

    async def run():
        turns = asyncio.Semaphore(4 if CONTROL else SALES)
        return (await asyncio.gather(bill(), *(give_up(it, turns) for it in sales)))[0]

    status, answer, seconds = asyncio.run(run())
    took = time.monotonic() - began
    print(f"answers to DELETE: {dict(tries)}; a bill meanwhile: {status} {answer.get('state') or answer.get('code')} in {seconds:.1f} s")
    if len(done) < SALES:
        raise Bug(f"only {len(done)} of {SALES} sales were given up in {took:.0f} s, after {tries[503]} answers of 503")
    return f"all {SALES} sales were given up in {took:.0f} s"


main(story)
