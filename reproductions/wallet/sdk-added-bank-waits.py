"""While one archive hangs, the SDK takes 2 s to pay a customer of a bank that was added after its network file was made.

It waits for every archive's answer about the amendment, though the first has proved it. `--control` pauses no archive.
"""

from rig import *

PROGRAM = """
const [wallet, payee] = [await walletOf(argv[0], argv[1]), sdk.accountOf(2, sdk.SecretKey.generate().publicKey)];
await wallet.pay({ payee: argv[2], amount: 1n, reference: "warm-up" });
const began = performance.now();
await wallet.pay({ payee, amount: 100n, reference: "rent" });
print({ ms: Math.round(performance.now() - began) });
await wallet.close();
"""


def story(folder):
    program, net, draft = sdk_program(folder, PROGRAM), Net(folder), folder / "draft.json"
    tallyline = lambda *words: need((ran := run([TALLYLINE, *words])).code == 0, f"{words}: {ran}")
    tallyline("member", "init", "--dir", folder / "west", "--name", "west", "--bank", "127.0.0.1", "--mirror", folder / "mirror")
    tallyline("amendment", "propose", "--network", net.network, "--add", folder / "west/public.toml", "--out", draft)
    for index in range(6):
        tallyline("amendment", "sign", "--config", net.dir / f"config/validator-{index}.toml", draft)
    tallyline("amendment", "publish", "--network", net.network, draft)
    time.sleep(2)
    if "--control" not in sys.argv:
        net.signal(signal.SIGSTOP, "archive-1")
    ran = run([*program, net.network, net.wallet("alice"), net.bob])
    need(ran.code == 0, f"the payment failed: {ran}")
    if ran.last["ms"] > 1000:
        raise Bug(f"with every validator and gateway up, the payment took {ran.last['ms']} ms")
    return f"the payment took {ran.last['ms']} ms"


main(story)
