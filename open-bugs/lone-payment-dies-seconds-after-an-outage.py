"""Two of six validators restart on an idle network. A few wallets pay meanwhile, each with 9 s to do it in. A gateway with no quorum refuses a payment
that has under a minute left, and does not keep it, and the wallet then pauses for up to 4 s whatever its deadline. So a payment dies unpaid although
the quorum was back, and was confirming new payments at once, about 2 s before its deadline.

Breaks B6 and B7 (with at most f out, an honest payment confirms within 1 s, and beyond that it is only delayed). Nothing is short of room.
With --control the validators are paused and not killed, so the gateway keeps the payments."""

from record_rig import *


def story():
    net, results = Scheme(banks=1, clients=0, relayed=[]).start(), []
    shop, away = Account(net, "shop", 0).open(), net.validators[:2]
    probe, *devices = [Device(Account(net, "payer", 0).open(1000), f"payer-{i}", "cli", net.file) for i in range(6)]
    pay = lambda device, reference, *more: device.run(
        "pay", "--to", shop.account, "--amount", 1, "--reference", reference, *more
    )
    [need(pay(it, "before").code == 0, "no payment") for it in [probe, *devices]]
    [it.kid.send_signal(signal.SIGSTOP) if CONTROL else it.stop() for it in away]
    time.sleep(0.1 if CONTROL else 3)
    for it in devices:
        (
            threading.Thread(target=lambda it=it: results.append(pay(it, "during", "--within-s", 9))).start(),
            time.sleep(0.2),
        )
    time.sleep(5.6)
    [it.kid.send_signal(signal.SIGCONT) if CONTROL else it.start() for it in away]
    need(
        until(lambda: all(it.ready() for it in net.validators + net.gateways), 20, 0.02)
        and pay(probe, "after").code == 0,
        "the quorum is not back",
    )
    back = time.time()
    need(until(lambda: len(results) == len(devices), 60), "a wallet hangs")
    outcomes = need(
        [
            (it.last.get("state") or it.last.get("error"), round(left, 1))
            for it in results
            if (left := it.began + 9 - back) > 1.5
        ],
        "the quorum came back too late",
    )
    if any(state != "confirmed" for state, _ in outcomes):
        raise Bug(f"outcomes, with the seconds that were left when a new payment had been confirmed: {outcomes}")
    return outcomes


main(story)
