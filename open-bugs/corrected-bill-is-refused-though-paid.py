"""A bill is paid in a wrong amount, and paid back in full. `pay` for the right amount times out in an outage, and goes through
afterwards. The same command, run again, exits with 1 and says that the bill can be paid only once the first has been paid back: during
the outage, and on each run afterwards, though the payee has the money. Breaks `pay --help` ("running the same command again shows the
same payment"), B18 (no client is told anything false) and D43. `--control` leaves the wrong amount out."""

from wallet_rig import *


def story():
    net = Net().start()
    tenant, landlord = Wallet(net, "tenant", 0, 100000), Wallet(net, "landlord", 1)
    if not CONTROL:
        wrong = tenant.paid(landlord, 5000, "rent")
        need(landlord.run("refund", "--payment", wrong["id"]).code == 0, "no refund")
        time.sleep(1)
    [it.stop() for it in net.validators[:2]]
    first = tenant.pay(landlord, 4500, "rent", "--timeout-s", 2)
    need(first.last.get("error") == "timed_out", f"no time-out: {first}")
    back(net.validators[:2])
    need(until(lambda: owned(landlord) == 4500, 40), "the payment did not go through")
    for _ in range(2):
        print(again := tenant.pay(landlord, 4500, "rent"))
    if again.code != 0 or again.last.get("id") != first.last["id"]:
        raise Bug(f"the landlord has the 4500, but `pay` says: {again.err.strip()}")
    return "`pay` shows the payment"


main(story)
