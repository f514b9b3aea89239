"""A request that was paid long before its expiry, with a timely receipt, expires, and the till pays the sale back.

Nobody lies, no disk is lost, and at most one validator is down at a time. The archives are paused while validator 5 is restarted and
Alice pays, so her receipt has the five other votes. Validator 5 comes back, validator 0 is stopped in its turn, and the archives
go on. They hold a quorum of logs past the expiry, with four votes for the payment, and list nothing under its reference.

`--control` leaves validator 0 running. `--off` runs no till until the archives go on. `--sdk` uses the SDK's till.
"""

from rig import *

SDK = """
const [network, wallet] = [networkOf(argv[0]), await walletOf(argv[0], argv[1])];
const till = await sdk.Till.open({ network, account: wallet.account, wallet, journal: await FileJournal.open(`${argv[1]}/till-journal`) });
print(await till.request({ amount: 1250n, reference: "order-1", expiresInMs: 10_000 }));
print(await till.outcome("order-1"));
await sleep(60_000);
"""


def story(folder):
    is_off, is_sdk = "--off" in sys.argv, "--sdk" in sys.argv
    program = is_sdk and sdk_program(folder, SDK)
    net, log = Net(folder), folder / "till"
    lines = lambda: [json.loads(line) for line in log.read_text().split("\n")[:-1]]
    order = ("request", "--amount", 1250, "--reference", "order-1", "--expires-in-s", 10)
    if is_sdk:
        spawn([*program, net.network, net.wallet("bob")], stdout=log.open("w"))
    else:
        if not is_off:
            net.watch("bob")
            time.sleep(1)
        spawn(net.argv("bob", *order, *([] if is_off else ["--wait"])), stdout=log.open("w"))
    request = need(until(lines, 10), "no request")[0]
    expires_at = request.get("expires_at") or request["expiresAt"]

    net.signal(signal.SIGSTOP, "archive-0", "archive-1")
    net.kill("validator-5")
    # With --direct, no gateway still has the payment to give to validator 5 when that is back.
    paid = net.cli("alice", "pay", "--request", request["uri"], "--direct")
    need(paid.code == 0 and paid.last["votes"] == 5, f"the payment failed: {paid}")
    early = (expires_at - time.time() * 1e6) / 1e6
    need(early > 1, "the payment was not early")
    net.start("validator-5")
    time.sleep(max(0, expires_at / 1e6 + 2 - time.time()))
    if "--control" not in sys.argv:
        net.kill("validator-0")
    net.signal(signal.SIGCONT, "archive-0", "archive-1")
    if is_off:
        outcome = net.cli("bob", *order, "--wait").last
        net.watch("bob")
    else:
        outcome = need(until(lambda: lines()[1:], 30), "the request does not end")[0]
    net.archived(paid.last["id"])
    back = until(lambda: [it for it in net.confirmed(net.bob) if it["payee"] == net.alice], 8)
    if outcome["state"] != "paid":
        money = "the till paid it back" if back else "the till keeps the money"
        raise Bug(f"Alice had her receipt {early:.1f} s before the expiry; the request is `{outcome['state']}`, and {money}")
    return "the request is paid"


main(story)
