"""D33. A payment that is half stamped when its payer's bank is suspended keeps a request open for as long as the suspension lasts,
and another customer's late payment is neither kept nor paid back meanwhile.

It has three votes of six, so nobody can have its receipt. `--four` gives it four, and then a liar may have given the fifth: the till
must say so, see to other requests meanwhile, and end this one once the payer has cancelled. `--sdk` uses the SDK's till.
`--cent` gives it the wrong amount. `--control` suspends no bank. `--elsewhere` has the half-stamped payment go to another payee.
"""

from rig import *


SDK = """
const [network, wallet] = [networkOf(argv[0]), await walletOf(argv[0], argv[1])];
const till = await sdk.Till.open({ network, account: wallet.account, wallet, journal: await FileJournal.open(`${argv[1]}/till-journal`) });
for (const [reference, expiresInMs] of [["order-1", 8000], ["order-2", 300_000]]) {
  const { reference: whole, expiresAt } = await till.request({ amount: 1250n, reference, expiresInMs });
  const show = (state) => print({ label: reference, reference: whole, expires_at: expiresAt, state, holdup: till.holdup(reference)?.message });
  const timer = setInterval(show, 200, "open");
  till.outcome(reference).then(({ state }) => (clearInterval(timer), show(state)));
}
"""


def start_till(folder, net):
    """Returns what says how the request with a label stands."""
    if "--sdk" not in sys.argv:
        net.watch("bob")
        return lambda label: net.request("bob", 1250, label, "--expires-in-s", 8 if label == "order-1" else 300).last
    log = folder / "till"
    spawn([*sdk_program(folder, SDK), net.network, net.wallet("bob")], stdout=log.open("w"))
    lines = lambda label: [it for it in map(json.loads, log.read_text().split("\n")[:-1]) if it["label"] == label]
    return lambda label: need(until(lambda: lines(label), 20), "no request")[-1]


def story(folder):
    net, votes = Net(folder), 4 if "--four" in sys.argv else 3
    tallyline = lambda *words: need((ran := run([TALLYLINE, *words])).code == 0, f"{words}: {ran}")
    carol = net.cli("carol", "wallet", "create", "--bank", 1).last["account"]
    url = f"{net.banks[1]}/v1/accounts/{carol}"
    need(call(url, None, "PUT", net.token(1), 15)[0] == 200, "no account")
    need(call(f"{url}/deposits/first", {"amount": "5000"}, "PUT", net.token(1), 15)[0] == 200, "no deposit")
    draft = folder / "draft.json"
    tallyline("amendment", "propose", "--network", net.network, "--suspend", 0, "--out", draft)
    for index in range(6):
        tallyline("amendment", "sign", "--config", net.dir / f"config/validator-{index}.toml", draft)
    ask = start_till(folder, net)
    request = ask("order-1")

    # Archives would send the payment on to the other validators, so they are away until the suspension is in effect.
    net.kill("archive-0", "archive-1")
    half = net.view({it["address"]: NOWHERE for it in net.file["validators"][votes:]})
    net.pay("alice", carol if "--elsewhere" in sys.argv else net.bob, 1 if "--cent" in sys.argv else 1250, request["reference"], "--direct", "--timeout-s", 1, network=half)
    if "--control" not in sys.argv:
        run([TALLYLINE, "amendment", "publish", "--network", net.network, draft])
    net.start("archive-0", ready=False)
    net.start("archive-1")
    time.sleep(max(0, request["expires_at"] / 1e6 + 2 - time.time()))
    net.paid("carol", net.bob, 1250, request["reference"])
    if votes == 4:
        if not until(lambda: "its payer may have the receipt" in (ask("order-1").get("holdup") or ""), 30):
            raise Bug(f"the till does not say what it waits for: {ask('order-1')}")
        net.paid("carol", net.bob, 1250, ask("order-2")["reference"])
        if not until(lambda: ask("order-2")["state"] == "paid", 20) or ask("order-1")["state"] != "open":
            raise Bug(f"the till says {ask('order-1')} and {ask('order-2')}")
        if "--no-cancel" in sys.argv:
            raise Bug(f"the request is open, and Carol's money is not back, since {ask('order-1')['holdup']}")
        net.cli("alice", "wallet", "cancel", net.cli("alice", "wallet", "list").lines[0]["id"], "--timeout-s", 3)
    back = until(lambda: [it for it in net.confirmed(net.bob) if it["payee"] == carol], 45)
    state = ask("order-1")["state"]
    listed = [(it["state"], it["votes"]) for it in call(f"{net.archives[0]}/v1/accounts/{net.alice}/payments?direction=outgoing")[1]["payments"]]
    if not back:
        raise Bug(f"45 s after its expiry the request is `{state}`, and Carol's money is not back; Alice's: {listed}")
    return f"the request is {state}, and Carol is paid back; Alice's: {listed}"


main(story)
