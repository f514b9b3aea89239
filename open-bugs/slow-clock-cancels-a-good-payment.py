"""A device pays while it is offline, with a right clock, and the payment is saved. It starts again with its clock two minutes slow, as one
does before it has reached a time server, and `wallet resume` is tried while it is still offline. That calls the payment off, and says
nothing. Online again, with the clock right, `wallet resume` cancels the payment instead of finishing it, and exits with 0.
Breaks D38 (unasked, only "if a suspension bars it or a fast clock dated it") and D35. `--control` leaves the clock right."""

from wallet_rig import *


def story():
    net = Net().start()
    tenant, landlord = Wallet(net, "tenant", 0, 100000), Wallet(net, "landlord", 1)
    need(tenant.balance()["spendable"] == 100000, "no balance")
    with cut_off(tenant):
        first = tenant.pay(landlord, 4500, "rent", "--timeout-s", 2)
        need(first.last.get("error") == "timed_out", f"no time-out: {first}")
        with clock(0 if CONTROL else -120):
            print("offline:", tenant.run("wallet", "resume", "--timeout-s", 5))
    print("online:", ran := tenant.run("wallet", "resume"))
    if any(it["id"] == first.last["id"] and it["state"] == "dead" for it in ran.lines):
        raise Bug("the wallet cancelled, unasked, a payment that a right clock had dated")
    need(until(lambda: owned(landlord) == 4500, 10), "the payment did not end")
    return "paid"


main(story)
