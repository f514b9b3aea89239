"""5de9e3f4 took two deposits whose names differ only in case. After the upgrade the bank is restored with a skip, and step 2 says to repeat every deposit under its old name.
The second gets 409, and counts only under another name.

That breaks F42 and F29. FORMAT2_PROGRAMS is the folder of 5de9e3f4. `--control` leaves out the upgrade."""

from bank_rig import ask, insist
from ops_rig import *
from till_rig import use


def story() -> str:
    use(os.environ["FORMAT2_PROGRAMS"])
    net = pruning_soon(Net()).start()
    bank, alice = net.banks[0], Wallet(net, "alice", 0)
    deposits = lambda: [insist(alice, f"/deposits/{name}", {"amount": "500"}) for name in ("tx-4fA", "tx-4fa")]
    need([it[0] for it in deposits()] == [200, 200], "no deposits")
    if not CONTROL:
        use(os.environ["PROGRAMS"]), restart(*sorted(net.all, key=lambda it: it.role == "archive"))
    bank.stop(), lose_history(net), empty(bank.data), empty(bank.mirror), bank.start()
    need(not until(bank.ready, 12), "the bank should need a skip")
    need(ask(bank, "recovery/skip", "POST")[0] == 200 and insist(alice, "")[0] == 200, "no skip")
    if refused := [it for it in deposits() if it[0] != 200]:
        raise Bug(f"Alice had 1000 and has {alice.books()['balance']}: {refused}")
    return "both deposits are back"


main(story)
