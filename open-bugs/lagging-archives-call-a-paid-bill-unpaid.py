"""The archives' site loses its link to the validators, the gateways and a phone for a few seconds. The phone pays a request near its end.
Another device repeats it 5 s later, and says `expired`, as for an unpaid one. The archives' answers said, in `caught_up_to`, that they
were from before the question, but wallets look only at `horizon`, which comes after 10 s.

It breaks F17 and B19. It uses 150 ports. `--control` cuts only the phone's link to the archives."""

from record_rig import *


def story():
    net = Scheme(relayed=("archive",), clients=1).start()
    landlord, owner = Account(net, "landlord", 1).open(), Account(net, "owner", 0).open(1000)
    phone = Device(owner, "phone", "cli", net.clients[0])
    others = [Device(owner, kind, kind, net.file) for kind in ("serve", "sdk")]
    pay = lambda amount, name: phone.run("pay", "--to", landlord.account, "--amount", amount, "--reference", name)
    need(pay(1, "keys").code == 0, "a payment failed")
    for it in others:
        need(until(it.start().ready, 30) and until(lambda: it.ask("/v1/balance")[0] == 200, 30), "no wallet")
    shop = Device(landlord, "shop", "cli", net.file)
    uri = need(
        shop.run("request", "--amount", 300, "--reference", "rent", "--expires-in-s", 9).last.get("uri"), "no request"
    )
    net.lines([["client-0", it.name, "reset"] for it in net.archives])
    CONTROL or net.lines([[it.name, to.name, "cut"] for it in net.archives for to in net.validators + net.gateways])
    time.sleep(0.2)
    need((paid := phone.run("pay", "--request", uri)).code == 0, f"no rent: {paid}")
    time.sleep(4.2)
    said = {it.name: it.ask("/v1/payments?wait_s=20", "POST", {"request": uri}, 40)[1] for it in others}
    if wrong := {
        name: it for name, it in said.items() if it.get("id") != paid.last["id"] and it.get("code") != "unknown"
    }:
        raise Bug(f"{time.time() - paid.began:.0f} s after the request was paid: {wrong}")
    return "no device called the rent unpaid"


main(story)
