"""A stranger who has seen a request keeps it from expiring with payments that can never be confirmed.

He hands the validators twelve bundles. Each has a cancel, and a thousand payments for the same range with the request's payee, amount
and reference. The archives list none of those, but each takes a place on a page of the till's search. They answer after 0.2 s.
`--control` uses another amount.
"""

import asyncio

from rig import *

sys.dont_write_bytecode = True
sys.path.insert(0, str(ROOT))
from blackbox.protocol.account import Account
from blackbox.protocol.network import Network
from blackbox.protocol.payment import Payment
from blackbox.protocol.signatures import SecretKey, merkle_root
from blackbox.protocol.wire import listed, sized
from blackbox.record.impostors.link import Link


def story(folder):
    net = Net(folder)
    view = net.view({url: impostor(url, lambda path, _: time.sleep(0.2)) for url in net.archives})
    request = net.request("bob", 1250, "order-1", "--expires-in-s", 5).last

    network, alice, bob = Network.load(net.network), Account.parse(net.alice), Account.parse(net.bob)
    key = SecretKey(bytes.fromhex(tomllib.loads((net.wallet("alice") / "key.toml").read_text())["secret"]))
    allowance = call(f"{net.banks[alice.bank]}/v1/accounts/{net.alice}")[1]
    terms = dict(payer=alice, floor=0, reference=request["reference"].encode())
    terms |= dict(limit=int(allowance["limit"]), allowance=bytes.fromhex(allowance["signature"]))
    now, amount = int(time.time() * 1e6), 1249 if "--control" in sys.argv else 1250

    async def offer(address, payments):
        host, port = address.rsplit(":", 1)
        reader, writer = await asyncio.open_connection(host, int(port))
        await (link := Link(reader, writer)).connect(None)
        link.send(b"\0" + network.id + b"\0\0\1")
        await link.receive()
        root = merkle_root([it.leaf(it.signature) for it in payments])
        link.send(b"\1" + root + sized(listed([it.encode() for it in payments])))
        await link.receive()
        writer.close()

    for offset in range(12):
        sign = lambda **own: Payment.signed(network, key, offset=offset, **own, **terms)
        payments = [sign(payee=alice, amount=1, issued_at=int(time.time() * 1e6))]
        payments += [sign(payee=bob, amount=amount, issued_at=now + index) for index in range(1000)]
        for validator in net.file["validators"]:
            asyncio.run(offer(validator["address"], payments))
    time.sleep(5)
    outcome = net.request("bob", 1250, "order-1", "--wait", network=view, limit=30)
    if outcome.last.get("state") != "expired":
        raise Bug("after 12,000 dead payments by a stranger, the request has not expired in 30 s")
    return f"the request expired in {outcome.seconds:.1f} s"


main(story)
