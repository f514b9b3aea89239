"""A bank that has lost its disks says, by a `horizon`, that its limits may be too low.

Unless wallets pass that on, `wallet restore` succeeds with a wrong balance, and an SDK wallet on a sound journal shows less than it did before.
`--control` restarts the bank on its own disks.
"""

from rig import *

PROGRAM = """
const wallet = await walletOf(argv[0], argv[1]);
print(await wallet.balance().then((balance) => ({ balance }), (error) => ({ error: error.code })));
await wallet.close();
"""


def story(folder):
    program, net = sdk_program(folder, PROGRAM), Net(folder)
    account = f"{net.banks[0]}/v1/accounts/{net.alice}"
    need(call(f"{account}/deposits/salary", {"amount": "500000"}, "PUT", net.token(0), 15)[0] == 200, "no deposit")
    sdk = lambda: run([*program, net.network, net.wallet("alice")]).last
    before = net.cli("alice", "wallet", "balance").last["spendable"]
    need(before == sdk()["balance"] == 1_500_000, "the deposit does not show")

    net.kill("bank-0")
    if "--control" not in sys.argv:
        config = net.dir / "config/bank-0.toml"
        for key in ("data", "mirror"):
            shutil.rmtree(config.parent / tomllib.loads(config.read_text())[key])
    net.start("bank-0", ready=False)
    need(until(lambda: call(account)[0] == 200, 30), "the bank does not answer")
    time.sleep(2)
    horizon, shown = call(account)[1].get("horizon"), sdk()
    net.lose_all_but_the_key("alice")
    restored = net.cli("alice", "wallet", "restore")
    wrong = []
    if shown.get("balance", before) != before:
        wrong.append(f"the SDK's balance() is {shown['balance']}")
    if restored.code == 0 and restored.last["spendable"] != before and not restored.err and "horizon" not in restored.last:
        wrong.append(f"`wallet restore` exits with 0 and prints only {restored.last}")
    if wrong:
        raise Bug(f"both wallets showed {before}; the bank now has the horizon {horizon}, and {', and '.join(wrong)}")
    return "no wallet shows too little without saying so"


main(story)
