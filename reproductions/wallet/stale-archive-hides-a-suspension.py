"""A wallet knows that its bank was suspended. One archive says that it has been resumed, and another, 0.1 s later, that it has been suspended
again. The wallet signs a payment that no validator stamps, and which holds up its later bills. `--sdk` uses the SDK's wallet.
"""

from rig import *

SDK = """
const wallet = await walletOf(argv[0], argv[1]);
await wallet.pay({ payee: argv[2], amount: 100n, reference: "rent" }, { signal: AbortSignal.timeout(3000) }).catch(() => {});
for (const { id } of wallet.payments) print({ id });
await wallet.close();
"""


def story(folder):
    program, net = "--sdk" in sys.argv and sdk_program(folder, SDK), Net(folder)
    tallyline = lambda *words: need((ran := run([TALLYLINE, *words])).code == 0, f"{words}: {ran}")
    paths, answers = ("/v1/amendments", "/v1/amendments/0"), []
    for version, change in enumerate(("--suspend", "--resume", "--suspend")):
        draft = folder / f"draft-{version}.json"
        tallyline("amendment", "propose", "--network", net.network, change, 0, "--out", draft)
        for index in range(6):
            tallyline("amendment", "sign", "--config", net.dir / f"config/validator-{index}.toml", draft)
        tallyline("amendment", "publish", "--network", net.network, draft)
        answers.append({path: call(net.archives[0] + path) for path in paths})

    stale = impostor(net.archives[0], lambda path, _: answers[1].get(path))
    far = impostor(net.archives[1], lambda path, _: time.sleep(0.1 if path in paths else 0))
    view, first = net.view(dict(zip(net.archives, (stale, far)))), answers[0][paths[1]][1]
    inline = lambda table: "{" + ", ".join(f"{key} = {json.dumps(value)}" for key, value in table.items() if value is not None) + "}"
    signatures = ", ".join(map(inline, first["signatures"]))
    view.write_text(view.read_text() + f"\n[[amendments]]\namendment = {inline(first['amendment'])}\nsignatures = [{signatures}]\n")
    if program:
        ran = run([*program, view, net.wallet("alice"), net.bob])
        need(ran.code == 0, f"the program failed: {ran}")
    else:
        refusal = net.pay("alice", net.bob, 100, "rent", "--timeout-s", 3, network=view)
        need("suspended" in refusal.err or "timed out" in refusal.err, f"it fails for another reason: {refusal}")
        ran = net.cli("alice", "wallet", "list")
    if ran.lines:
        raise Bug("the wallet has signed a payment that the validators refuse")
    return "nothing is signed"


main(story)
