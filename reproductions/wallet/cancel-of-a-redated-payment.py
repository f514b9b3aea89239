"""D38, D6, B18. `cancel` says that a payment was called off, though the wallet had signed it again unasked, and the bill is paid.

The rent is signed a day fast and times out. With the clock right, a coffee waits behind it, and once had it signed again. The payer then cancels the only id that she was given.
`--control` has no coffee. `--sdk` uses the SDK, whose `cancel` gives "`dead` if the cancel won, and then the bank releases it".
"""

from rig import *

SDK = """
const [wallet, real] = [await walletOf(argv[0], argv[1]), Date.now];
await wallet.balance();
Date.now = () => real() + 86_400_000;
const id = await wallet.prepare({ payee: argv[2], amount: 900000n, reference: "rent" });
await wallet.fate(id, { signal: AbortSignal.timeout(1000) }).catch(() => {});
Date.now = real;
if (argv[3] === "True") await wallet.pay({ payee: argv[2], amount: 100n, reference: "coffee" }, { signal: AbortSignal.timeout(5000) }).catch(() => {});
print({ state: (await wallet.cancel(id)).verdict });
await wallet.close();
"""


def story(folder):
    program, net, has_coffee = "--sdk" in sys.argv and sdk_program(folder, SDK), Net(folder), "--control" not in sys.argv
    if program:
        cancel = run([*program, net.network, net.wallet("alice"), net.bob, has_coffee])
    else:
        rent = net.pay("alice", net.bob, 900_000, "rent", "--timeout-s", 1, env=wrong_clock(folder, 86_400))
        need(rent.last.get("error") == "timed_out", f"it was not left pending: {rent}")
        has_coffee and net.pay("alice", net.bob, 100, "coffee", "--timeout-s", 5)
        cancel = net.cli("alice", "wallet", "cancel", rent.last["id"])
    is_paid = until(lambda: net.confirmed(net.alice, "rent"), 3)
    if is_paid and cancel.code == 0 and cancel.last["state"] == "dead":
        raise Bug(f"the cancel succeeds and says `dead`, with no warning ({cancel.err!r}), but the payee has the rent of {is_paid[0]['amount']}")
    need(is_paid or cancel.code == 0, f"the cancel failed: {cancel}")
    return f"the rent is {'paid' if is_paid else 'not paid'}, and the cancel says so"


main(story)
