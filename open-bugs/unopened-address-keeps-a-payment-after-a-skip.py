"""After a bank's skip, a new payment to a never-opened address does not go back, if an earlier pay-back from that address is in the lost history.
--control: there was no earlier one."""

from bank_rig import ask, insist
from ops_rig import *


def story():
    net = pruning_soon(Net()).start()
    bank, bob, nobody = net.banks[0], Wallet(net, "bob", 1, 5000), Wallet(net, "nobody", 0, opened=False)
    back = lambda s: time.sleep(2) or until(lambda: bob.books()["balance"] == "5000", s, 0.5)
    CONTROL or (bob.paid(nobody, 100, "before"), need(back(20), "no pay-back"))
    bank.stop(), lose_history(net), empty(bank.data), empty(bank.mirror), bank.start()
    need(not until(bank.ready, 12), "skip")
    r = ask(bank, "recovery/skip", "POST")[1]["restore"]
    time.sleep(31)
    need(ask(bank, f"recovery/complete?restore={r}", "POST")[0] == 200, "complete")
    time.sleep(33)
    bob.paid(nobody, 500, "after")
    if back(60):
        return "it went back"
    metrics = [
        it
        for it in call(bank.http + "/metrics", token=bank.token)[1].get("text", "").splitlines()
        if "back" in it and it[0] != "#"
    ]
    began = time.time()
    print("opening it:", insist(nobody, "", seconds=45), f"after {time.time() - began:.0f} s")
    began = time.time()
    print(
        "opening another:", insist(Wallet(net, "other", 0, opened=False), "")[0], f"after {time.time() - began:.0f} s"
    )
    raise Bug(f"a minute later Bob has {bob.books()['balance']}; {metrics}; {bank.why()}")


main(story)
