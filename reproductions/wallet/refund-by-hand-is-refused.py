"""D33. While a pending payment holds a request open, the till says that any other payment for it can be refunded by hand.
`tallyline refund` refuses that, so a customer who paid late cannot have her money back for as long as the suspension lasts.

`--control` has her pay the wrong amount, which needs no end of the request. `--sdk` refunds with the SDK.
"""

from rig import *

SDK = """
const wallet = await walletOf(argv[0], argv[1]);
await wallet.restore();
print({ id: (await wallet.refund(argv[2])).id });
await wallet.close();
"""


def story(folder):
    net = Net(folder)
    tallyline = lambda *words: need((ran := run([TALLYLINE, *words])).code == 0, f"{words}: {ran}")
    carol = net.cli("carol", "wallet", "create", "--bank", 1).last["account"]
    url = f"{net.banks[1]}/v1/accounts/{carol}"
    need(call(url, None, "PUT", net.token(1), 15)[0] == 200, "no account")
    need(call(f"{url}/deposits/first", {"amount": "5000"}, "PUT", net.token(1), 15)[0] == 200, "no deposit")
    draft = folder / "draft.json"
    tallyline("amendment", "propose", "--network", net.network, "--suspend", 0, "--out", draft)
    for index in range(6):
        tallyline("amendment", "sign", "--config", net.dir / f"config/validator-{index}.toml", draft)
    ask = lambda: net.request("bob", 1250, "order-1", "--expires-in-s", 8).last
    request = ask()

    # Archives would send the payment on to the other validators, so they are away until the suspension is in effect.
    net.kill("archive-0", "archive-1")
    four = net.view({it["address"]: NOWHERE for it in net.file["validators"][4:]})
    net.pay("alice", net.bob, 1250, request["reference"], "--direct", "--timeout-s", 1, network=four)
    run([TALLYLINE, "amendment", "publish", "--network", net.network, draft])
    net.start("archive-0", ready=False)
    net.start("archive-1")
    time.sleep(max(0, request["expires_at"] / 1e6 + 2 - time.time()))
    late = net.paid("carol", net.bob, 1251 if "--control" in sys.argv else 1250, request["reference"])["id"]
    need(until(lambda: "refunded by hand" in (ask().get("holdup") or ""), 30), f"the till gives no such advice: {ask()}")
    if "--sdk" in sys.argv:
        refunds = [run([*sdk_program(folder, SDK), net.network, net.wallet("bob"), late])]
    else:
        ways = [[], ["--number", 1], ["--amount", 1250, "--number", 1]]
        refunds = [net.cli("bob", "refund", "--payment", late, *way) for way in ways]
    if not any(it.code == 0 for it in refunds):
        raise Bug(f"the till says that the late payment can be refunded by hand, and `refund` says: {refunds[0].err.splitlines()[-1]}")
    return "the late payment is refunded by hand"


main(story)
