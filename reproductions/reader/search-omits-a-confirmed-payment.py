"""B2, D21. A payment is contested, and so taken out of searches by reference. A liar that is known to vote for forgeries then gives it its
fifth vote, on a copy with a wrong signature. Every archive calls it confirmed, and for ever leaves it out of a search that is caught up.

With `--control` the liar has not been caught before. With `--valid` its copy has the right signature.
"""

import asyncio
import base64
import os
import sys
from dataclasses import replace

from rig import Bug, Bundle, Customer, Liar, http, main, now


def forged(payment):
    return replace(payment, signature=os.urandom(32) + b"\xff" * 32)


async def scenario(net):
    liar, payer, archive = await Liar(net).start(), Customer(net), net.network.archives[0]
    await net.start(without=Liar.NODES)
    "--control" in sys.argv or liar.stamp(Bundle([forged(Customer(net).payment(reference=b"other"))]))
    await asyncio.sleep(2)

    sale = payer.payment(reference=b"order-1")
    later = Bundle([payer.payment(floor=1, reference=b"")])
    await net.submit(4, later)
    liar.stamp(later)
    await asyncio.gather(*(net.submit(validator, Bundle([sale])) for validator in range(4)))
    await asyncio.sleep(2)
    assert (await http(f"{archive}/v1/payments/{sale.id}"))[1]["state"] == "contested"

    liar.stamp(Bundle([sale if "--valid" in sys.argv else forged(sale)]))
    assert await net.archive_confirms(sale, seconds=20)
    confirmed_at, saw = now(), []

    async def search(when):
        await asyncio.sleep(2)
        for url in net.network.archives:
            page = (await http(f"{url}/v1/payments?reference={sale.reference.hex()}"))[1]
            if not page["payments"] and page["caught_up_to"] > confirmed_at and not page.get("horizon"):
                saw.append(when)

    await asyncio.sleep(8)
    await search("after 10 s")
    paid = (await http(f"{archive}/v1/accounts/{sale.payee}/payments?direction=incoming"))[1]["payments"]
    proof = (await http(f"{archive}/v1/payments/{sale.id}/receipt"))[1]["proof"]
    assert await net.hand_in(base64.b64decode(proof), archive) is None
    await search("after its receipt is posted")
    net.kill("archive-0")
    await net.start("archive-0")
    await search("after a restart")
    if saw:
        raise Bug(f"the sale is confirmed, the payee's history has {len(paid)}, and a search is caught up and empty: {saw}")
    return "the search lists the sale"


main(scenario)
