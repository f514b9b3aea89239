"""With one validator down, a stranger keeps a request from expiring by one cancel with its reference.

He has one validator stamp a rival, and four stamp the cancel. It stays pending for as long as the sixth is away, and holds back a
search that names only the reference. `--control` gives the cancel another reference.
"""

import asyncio
from types import SimpleNamespace

from rig import *

sys.dont_write_bytecode = True
sys.path.insert(0, str(ROOT))
from blackbox.heavy.hidden import offer
from blackbox.protocol.account import Account
from blackbox.protocol.network import Network
from blackbox.protocol.payment import Payment
from blackbox.protocol.signatures import SecretKey


def story(folder):
    net = Net(folder)
    network, alice = Network.load(net.network), Account.parse(net.alice)
    key = SecretKey(bytes.fromhex(tomllib.loads((net.wallet("alice") / "key.toml").read_text())["secret"]))
    allowance = call(f"{net.banks[alice.bank]}/v1/accounts/{net.alice}")[1]
    terms = dict(payer=alice, payee=alice, offset=0, amount=1, floor=0, issued_at=int(time.time() * 1e6))
    terms |= dict(limit=int(allowance["limit"]), allowance=bytes.fromhex(allowance["signature"]))

    def stamp(validators, reference):
        async def at_once():
            payment, together = Payment.signed(network, key, reference=reference, **terms), asyncio.Barrier(len(validators))
            addresses = [net.file["validators"][index]["address"] for index in validators]
            return await asyncio.gather(*(offer(SimpleNamespace(network=network), it, payment, together) for it in addresses))

        need(all(asyncio.run(at_once())), "a validator did not vote")

    net.kill("validator-5")
    request = net.request("bob", 1250, "order-1", "--expires-in-s", 5).last
    stamp([4], b"a rival")
    stamp(range(4), b"other" if "--control" in sys.argv else request["reference"].encode())
    outcome = net.request("bob", 1250, "order-1", "--wait", limit=30)
    if outcome.last["state"] != "expired":
        net.start("validator-5")
        after = net.request("bob", 1250, "order-1", "--wait", limit=20).last["state"]
        raise Bug(f"25 s past its expiry the request is `{outcome.last['state']}`; once the validator is back it is `{after}`")
    return f"the request expired in {outcome.seconds:.1f} s"


main(story)
