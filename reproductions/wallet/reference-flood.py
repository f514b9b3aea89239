"""A stranger who has seen a request keeps it from ever expiring, at no cost.

He makes `--count` cancels of one unit with its reference. A till that reads every payment with that reference, whoever it pays,
runs out of the three seconds that it gives an archive. Its archives answer after `--rtt` seconds (0.2). `--control` gives the cancels
another reference. `--sdk` uses the SDK's till.
"""

import base64
from concurrent.futures import ThreadPoolExecutor

from rig import *

SDK = """
const [network, wallet] = [networkOf(argv[0]), await walletOf(argv[0], argv[1])];
const till = await sdk.Till.open({ network, account: wallet.account, wallet, journal: await FileJournal.open(`${argv[1]}/till-journal`) });
print(await till.request({ amount: 1250n, reference: "order-1", expiresInMs: 5000 }));
if (argv[2]) print(await till.outcome("order-1"));
process.exit(0);
"""
sys.dont_write_bytecode = True
sys.path.insert(0, str(ROOT))
from blackbox.protocol.account import Account
from blackbox.protocol.network import Network
from blackbox.protocol.payment import Payment
from blackbox.protocol.signatures import SecretKey


def option(name, default):
    return float(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def story(folder):
    count, rtt = int(option("--count", 8000)), option("--rtt", 0.2)
    program = "--sdk" in sys.argv and sdk_program(folder, SDK)
    net = Net(folder)
    far = lambda path, _: time.sleep(rtt)
    view = net.view({url: impostor(url, far) for url in net.archives} if rtt else {})
    if program:
        request = run([*program, view, net.wallet("bob")]).last
    else:
        request = net.request("bob", 1250, "order-1", "--expires-in-s", 5).last
    reference = b"other" if "--control" in sys.argv else request["reference"].encode()

    network, alice = Network.load(net.network), Account.parse(net.alice)
    key = SecretKey(bytes.fromhex(tomllib.loads((net.wallet("alice") / "key.toml").read_text())["secret"]))
    allowance = call(f"{net.banks[alice.bank]}/v1/accounts/{net.alice}")[1]
    terms = dict(payer=alice, payee=alice, amount=1, floor=0, issued_at=int(time.time() * 1e6), reference=reference)
    terms |= dict(limit=int(allowance["limit"]), allowance=bytes.fromhex(allowance["signature"]))

    def cancel(offset):
        body = {"payment": base64.b64encode(Payment.signed(network, key, offset=offset, **terms).encode()).decode()}
        need(until(lambda: call(f"{net.gateways[offset % 2]}/v1/payments", body)[0] == 200, 30), "a cancel failed")

    began = time.monotonic()
    with ThreadPoolExecutor(48) as pool:
        list(pool.map(cancel, range(count)))
    print(f"{count} cancels took {time.monotonic() - began:.0f} s", flush=True)
    need(until(lambda: net.limit(net.alice, alice.bank) == terms["limit"] + count, 30), "the stranger has not got his money back")
    time.sleep(5)
    if program:
        outcome = run([*program, view, net.wallet("bob"), "wait"], limit=30)
    else:
        outcome = net.request("bob", 1250, "order-1", "--wait", network=view, limit=30)
    if outcome.last.get("state") != "expired":
        raise Bug(f"after {count} cancels by a stranger, who has all his money back, the request has not expired in 30 s")
    return f"the request expired in {outcome.seconds:.1f} s"


main(story)
