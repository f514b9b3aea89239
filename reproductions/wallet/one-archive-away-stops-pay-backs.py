"""D33. While one archive is down, and the other has been restarted since, a till pays nothing back to a customer of another bank.

The archive that is up is ready, and has all its data. `--control` does not restart it. `--sdk` uses the SDK's till.
"""

from rig import *

SDK = """
const [network, wallet] = [networkOf(argv[0]), await walletOf(argv[0], argv[1])];
const till = await sdk.Till.open({ network, account: wallet.account, wallet, journal: await FileJournal.open(`${argv[1]}/till-journal`) });
await till.request({ amount: 1250n, reference: "order-1", expiresInMs: 0 });
for (;;) await till.next();
"""


def story(folder):
    program = "--sdk" in sys.argv and sdk_program(folder, SDK)
    net = Net(folder)
    order = ("bob", 1250, "order-1", "--expires-in-s", 0, "--wait")
    request = net.request(*order).last
    need(request.get("state") == "expired", "the request has not expired")
    time.sleep(3)
    net.kill("archive-1")
    if "--control" not in sys.argv:
        net.kill("archive-0")
        net.start("archive-0")
    spawn([*program, net.network, net.wallet("bob")]) if program else net.watch("bob")
    net.paid("alice", net.bob, 1250, request["reference"])
    is_back = lambda: [it for it in net.confirmed(net.bob) if it["payee"] == net.alice]
    if until(is_back, 25):
        return "it is paid back"
    status, problem = call(f"{net.archives[0]}/v1/amendments")
    net.start("archive-1")
    then = "it goes back once the other archive is up" if until(is_back, 25) else "nor does it go back later"
    raise Bug(f"a late payment is not back after 25 s, and {then}; the ready archive answered {status} about amendments: {problem}")


main(story)
