"""D33, D7. A till that ran for a moment with its clock a day fast, and met a stranger's wrong cent, locks its shop for that day.

It signs the pay-back with tomorrow's date, which validators refuse. With the clock right again, every keep and bill waits for its votes.
`--control` has a right clock throughout. `--sdk` uses the SDK's till.
"""

from rig import *

SDK = """
// Node reads the time by another call than the one that the rig replaces.
const real = Date.now;
Date.now = () => real() + 1000 * Number(process.env.CLOCK_AHEAD_S ?? 0);
const [network, wallet] = [networkOf(argv[0]), await walletOf(argv[0], argv[1])];
const till = await sdk.Till.open({ network, account: wallet.account, wallet, journal: await FileJournal.open(`${argv[1]}/till-journal`) });
const request = await till.request({ amount: 1250n, reference: argv[2] });
const signal = AbortSignal.timeout(Number(argv[3]));
await Promise.race([wallet.resume().catch(() => {}), sleep(100)]);
const { state } = await till.outcome(argv[2], { signal }).catch(() => ({ state: "open" }));
print({ ...request, state, holdup: till.holdup(argv[2])?.message });
await till.close();
await wallet.close();
"""


def story(folder):
    net, is_sdk = Net(folder), "--sdk" in sys.argv
    program = is_sdk and sdk_program(folder, SDK)

    def ask(label, seconds, env=None):
        if is_sdk:
            return run([*program, net.network, net.wallet("bob"), label, seconds * 1000], env=env).last
        if seconds:
            net.request("bob", 1250, label, "--wait", limit=seconds, env=env)
        return net.request("bob", 1250, label, env=env).last

    net.archived(net.paid("alice", net.bob, 1, ask("order-1", 0)["reference"])["id"])
    ask("order-1", 12, wrong_clock(folder, 0 if "--control" in sys.argv else 86_400))

    paid = net.cli("alice", "pay", "--request", ask("order-2", 0)["uri"])
    need(paid.code == 0, f"the payment failed: {paid}")
    outcome = ask("order-2", 30)
    if outcome["state"] != "paid":
        bill = "" if is_sdk else f"; the shop's own bill: {net.pay('bob', net.alice, 100, 'rent', '--timeout-s', 5).last}"
        raise Bug(f"30 s after the clock was put right, a request that is paid in time is `{outcome['state']}`: {outcome['holdup']}{bill}")
    return "the request is paid"


main(story)
