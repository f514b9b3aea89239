"""A till from a backup calls a reopened request expired, and never pays back the late payment for it.

The till ran before the label was opened again, so its queue of pay-backs had passed the payment as `unrequested`, and nothing takes it back
there. `--control` opens the label before the till runs. `--sdk` uses the SDK's till.
"""

from rig import *

SDK = """
const [network, wallet] = [networkOf(argv[0]), await walletOf(argv[0], argv[1])];
const till = await sdk.Till.open({ network, account: wallet.account, wallet, journal: await FileJournal.open(`${argv[1]}/till-journal`) });
if (argv[2] === "watch") for (;;) print({ disposition: (await till.next()).disposition });
const request = await till.request({ amount: 1250n, reference: "order-1", expiresInMs: 0 });
print({ ...request, ...(argv[2] === "wait" && (await till.outcome("order-1"))) });
process.exit(0);
"""


def story(folder):
    program = "--sdk" in sys.argv and sdk_program(folder, SDK)
    net = Net(folder)

    def request(*wait):
        if program:
            return run([*program, net.network, net.wallet("bob"), *wait]).last
        return net.request("bob", 1250, "order-1", "--expires-in-s", 0, *(f"--{it}" for it in wait)).last

    def watch(seconds):
        argv = [*program, net.network, net.wallet("bob"), "watch"] if program else net.argv("bob", "wallet", "watch")
        return run(argv, limit=seconds).last.get("disposition")

    put_back = net.backup("bob")
    net.archived(net.paid("alice", net.bob, 1250, request("wait")["reference"])["id"])
    put_back()
    if "--control" in sys.argv:
        request()
    first = watch(8)
    need(request("wait").get("state") == "expired", "the request has not expired")
    then = watch(15)
    if not [it for it in net.confirmed(net.bob) if it["payee"] == net.alice]:
        raise Bug(f"the request has expired, and the till calls the payment `{first}` and then `{then}`, but does not pay it back")
    return "it is paid back"


main(story)
