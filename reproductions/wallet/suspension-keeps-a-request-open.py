"""D33. A payment that is half stamped when its payer's bank is suspended keeps a request open for as long as the suspension lasts,
and another customer's late payment is neither kept nor paid back meanwhile.

`--cent` gives it the wrong amount. `--control` suspends no bank. `--elsewhere` has the half-stamped payment go to another payee.
"""

from rig import *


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
    till, order = net.watch("bob"), ("bob", 1250, "order-1", "--expires-in-s", 8)
    request = net.request(*order).last

    # Archives would send the payment on to the other validators, so they are away until the suspension is in effect.
    net.kill("archive-0", "archive-1")
    half = net.view({it["address"]: NOWHERE for it in net.file["validators"][3:]})
    net.pay("alice", carol if "--elsewhere" in sys.argv else net.bob, 1 if "--cent" in sys.argv else 1250, request["reference"], "--direct", "--timeout-s", 1, network=half)
    if "--control" not in sys.argv:
        run([TALLYLINE, "amendment", "publish", "--network", net.network, draft])
    net.start("archive-0", ready=False)
    net.start("archive-1")
    time.sleep(max(0, request["expires_at"] / 1e6 + 2 - time.time()))
    net.paid("carol", net.bob, 1250, request["reference"])
    back = until(lambda: [it for it in net.confirmed(net.bob) if it["payee"] == carol], 45)
    state = net.request(*order).last["state"]
    listed = [(it["state"], it["votes"]) for it in call(f"{net.archives[0]}/v1/accounts/{net.alice}/payments?direction=outgoing")[1]["payments"]]
    if not back:
        raise Bug(f"45 s after its expiry the request is `{state}`, and Carol's money is not back; takings: {[it['disposition'] for it in till.takings()]}; Alice's: {listed}")
    return f"the request is {state}, and Carol is paid back; Alice's: {listed}"


main(story)
