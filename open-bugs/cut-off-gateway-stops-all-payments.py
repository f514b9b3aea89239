"""One gateway is dead, and the other has lost its line to the validators, though wallets still reach it. All six validators and all three
archives are up, and the wallet reaches them all. It never turns to them, since a gateway that refuses still counts as working. So no payment
confirms for as long as the cut lasts, and one with a deadline fails. With both gateways dead, the same payment takes half a second.

Breaks B6 (with at most f validators out, an honest payment confirms within 1 s; by X9 it is enough that the payer reaches the validators or
an archive), F8 and D63. The SDK is tried too if PROJECT has built it. `--both` cuts both gateways off. `--control` kills both."""

from record_rig import *


def story():
    net = Scheme(banks=1, clients=0, relayed=["gateway"]).start()
    shop, (first, second), late = Account(net, "shop", 0).open(), net.gateways, []
    kinds = ["cli"] + ["sdk"] * (Path(os.environ.get("PROJECT", "/none")) / "sdk/typescript/dist").exists()
    devices = [Device(Account(net, kind, 0).open(1000), kind, kind, net.file) for kind in kinds]
    [need(until(it.start().ready, 30), "no wallet") for it in devices[1:]]

    def pay(device, reference):
        began = time.time()
        if device.kind == "cli":
            answer = device.run(
                "pay", "--to", shop.account, "--amount", 1, "--reference", reference, "--timeout-s", 20
            ).last
        else:
            answer = device.ask(
                "/v1/payments?wait_s=20", "POST", {"to": shop.account, "amount": "1", "reference": reference}, 30
            )[1]
        return answer.get("error") or answer.get("code") or answer.get("state"), round(time.time() - began, 1)

    [need(pay(it, "before")[0] == "confirmed", "no payment") for it in devices]
    [it.stop() for it in ([first, second] if CONTROL else [] if "--both" in sys.argv else [first])]
    net.lines(add=[[it.name, "*", "cut"] for it in net.gateways])
    time.sleep(5)
    for it in devices:
        outcome, seconds = pay(it, "during")
        print(it.kind, outcome, seconds, "s")
        # The margin is for a busy machine.
        outcome == "confirmed" and seconds < 3 or late.append(f"{it.kind}: {outcome} after {seconds} s")
    need(all(it.ready() for it in net.validators + net.archives), "a validator or an archive is down")
    other = Device(shop, "other", "cli", net.file).run(
        "pay", "--to", devices[0].owner.account, "--amount", 1, "--reference", "direct", "--direct"
    )
    need(other.code == 0, f"the validators are out of reach: {other}")
    if late:
        raise Bug(
            f"with every validator and archive up and in reach, {'; '.join(late)}. `pay --direct` took {other.seconds:.1f} s"
        )
    return "the payments went past the gateways"


main(story)
