"""B19, D3, D43. A wallet that knows that it is behind refuses a bill for good, because of a payment that was cancelled long ago.

Alice signs an invoice with the wrong amount while one validator is in reach, cancels that, and pays the right amount. An earlier
backup is then put back, which "restores itself before it signs". It adopts both payments as pending, and at once refuses the bill
for the dead one's amount. So does the SDK with a journal that was copied.

`--control` has both wallets restore first.
"""

from rig import *

PROGRAM = """
const wallet = await walletOf(argv[0], argv[1]);
if (argv[2] === "restore") await wallet.restore();
const bill = { payee: argv[3], amount: 90n, reference: "invoice-1" };
if (argv[2] !== "open") print(await wallet.pay(bill).then(({ id }) => ({ id }), ({ code, retry }) => ({ code, retry })));
await wallet.close();
"""


def story(folder):
    program, net, control = (
        sdk_program(folder, PROGRAM),
        Net(folder),
        "--control" in sys.argv,
    )
    sdk = lambda how: run([*program, net.network, net.wallet("alice"), how, net.bob])
    need(sdk("open").code == 0, "no journal")
    put_back = net.backup("alice")
    # Archives would finish a payment that is half stamped.
    net.signal(signal.SIGSTOP, "archive-0", "archive-1")
    one = net.view({it["address"]: NOWHERE for it in net.file["validators"][1:]})
    wrong = net.pay("alice", net.bob, 900, "invoice-1", "--direct", "--timeout-s", 2, network=one)
    need(wrong.last.get("error") == "timed_out", f"no time-out: {wrong}")
    need(
        (cancel := net.cli("alice", "wallet", "cancel", wrong.last["id"])).code == 0,
        f"no cancel: {cancel}",
    )
    net.signal(signal.SIGCONT, "archive-0", "archive-1")
    right = net.paid("alice", net.bob, 90, "invoice-1")["id"]
    net.archived(right)
    need(
        call(f"{net.archives[0]}/v1/payments/{wrong.last['id']}")[1].get("state") == "dead",
        "the wrong payment has no vote",
    )
    put_back()
    need(not control or net.cli("alice", "wallet", "restore").code == 0, "no restore")
    runs = [net.pay("alice", net.bob, 90, "invoice-1") for _ in range(3)]
    refused, answer = (
        [it.err for it in runs if "another amount" in it.err],
        sdk("restore" if control else "pay").last,
    )
    if refused or answer.get("code") == "reference_taken":
        raise Bug(
            f"{len(refused)} of 3 runs refuse the bill that is paid, {[it.splitlines()[-1] for it in refused[-1:]]}; the SDK says {answer}"
        )
    need(
        {it.last.get("id") for it in runs} | {answer.get("id")} == {right},
        f"no receipt: {runs[-1]}, {answer}",
    )
    return "both show the payment that paid it"


main(story)
