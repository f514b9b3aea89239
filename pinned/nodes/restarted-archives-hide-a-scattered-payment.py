"""After the archives have restarted, a balance with no `horizon` lacks a payment that is final. Nobody lies.

1. Ann's payment gets a yes from validators 1 to 4, each in another bundle. At validators 0 and 5 it waits for bank 0's limit on outflow.
2. The archives are restarted with SIGTERM, one at a time, with every node up.
3. The archives' lines to validator 0 stall. That is the only node that is out.
4. Validator 0 has room again, and says yes. The script verifies all five votes, so the payment is final. Bob's bank is then asked.

Breaks F83, F100 and B18. With --control the archives are not restarted. With --one-bundle the votes are not scattered."""
import kit
from kit import *


def is_yes(net, payments, index, answer):
    """Whether the answer holds that validator's genuine yes for the first payment."""
    bundle = net.bundle(payments)[1:33]
    for at in range(len(answer)):
        with contextlib.suppress(Exception):
            (r := wire.In(answer)).take(at)
            v = r.vote()
            digest = wire.H(v.label, net.wire.id, index, v.sequence, v.timestamp, v.rest(wire.H("tl/leaf/stamp", bundle, v.ballot.raw)))
            if v.label != "tl/no" and not v.ballot.exclusions & 1 and wire.holds(net.wire.keys[index], v.label, digest, v.signature):
                return True


def story():
    kit.must = lambda *words: must(*["36000" if it == "none" else it for it in words])
    net, stalled = Core(banks_run=True), [0]
    address = net.entries["validators"][0]["address"]
    text = net.file.read_text().replace(f'"{address}"', f'"{slow_answers(next(net.ports), address, lambda: stalled[0])}"')
    for it in net.archives:
        (it.home / "far.toml").write_text(text), it.set(network="far.toml")
    net.start()
    bob = Wallet(net, "bob", 1)
    read = lambda: call(f"{bob.bank.http}/v1/accounts/{bob.account}", token=bob.bank.token, timeout=12)[1]
    is_exact = lambda it: "balance" in it and not it.get("horizon")
    need(until(lambda: is_exact(read()), 30), "no balance even before")
    payment, others = Payer(net, 0).next(bob, 30000), [Payer(net, 0).next(Payer(net, 1), it) for it in (6300, 35000)]
    fillers = [[] if flag("one-bundle") else [Payer(net, 0).next(Payer(net, 0))] for _ in range(4)]
    sides = [others[:1], *([payment, *it] for it in fillers), others[1:]]

    async def give():
        links = await asyncio.gather(*map(net.greet, range(6)))
        [link.send(net.bundle(side)) for link, side in zip(links, sides)]
        return [await link.receive() for link in links]

    need(all(is_yes(net, sides[index], index, it) for index, it in enumerate(asyncio.run(give()))), "a validator did not say yes")
    time.sleep(3)
    votes = lambda: [call(f"{it.http}/v1/payments/{net.id(payment)}")[1].get("votes") for it in net.archives]
    for it in net.archives * (not CONTROL):
        it.stop(signal.SIGTERM), it.start(), need(until(it.ready, 40), it.why())
    need(until(lambda: votes() == [4] * 3, 10), f"the archives count {votes()}")
    stalled[0] = 3600
    need(until(lambda: is_yes(net, [payment], 0, net.give([payment], [0])[0]), 50, 1), "validator 0 never has room")
    final_at, stale, answers = time.time(), [], 0
    while time.time() < final_at + 20:
        answers += "balance" in (it := read())
        if is_exact(it) and it["balance"] != "30000":
            stale.append((time.time() - final_at, it["balance"]))
        time.sleep(0.5)
    print("votes at the archives:", votes(), "last answer:", {key: it.get(key) for key in ("balance", "horizon", "code")})
    if stale:
        raise Bug(f"{len(stale)} of {answers} reads, from {stale[0][0]:.0f} to {stale[-1][0]:.0f} s after a payment of 30000 had five yeses, gave the balance {stale[0][1]} with no horizon")
    return f"none of {need(answers, 'no answer')} answers lacked the payment without a horizon"


main(story)
