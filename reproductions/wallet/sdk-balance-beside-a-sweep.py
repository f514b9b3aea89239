"""B18, D36. The SDK's `balance` says 0, with no `horizon` and no `isBehind`, while the wallet's own sweep is on its way.

An app is killed with a few payments in flight. Started again, it resumes them, and asks for the balance again and again. The first
call sweeps what the wallet has skipped, which is all its money. A call that comes before that sweep's votes finds nothing unclaimed and nothing returning. No node fails.

`--control` lets the payments end before the kill.
"""

from rig import *

PROGRAM = """
const wallet = await walletOf(argv[0], argv[1]);
if (argv[2]) {
  await wallet.balance();
  const payments = [1, 2, 3, 4, 5].map(() => wallet.pay({ payee: argv[2], amount: 10n }));
  await (argv[3] ? Promise.all(payments).then(() => sleep(1000)) : Promise.all(payments.slice(0, 2)));
  process.kill(process.pid, "SIGKILL");
}
await wallet.resume();
const look = async () => ({ balance: await wallet.balance(), horizon: wallet.horizon ?? null, isBehind: wallet.isBehind });
const answers = await Promise.all(Array.from({ length: 30 }, (_, n) => sleep(10 * n).then(look)));
print({ answers, after: await wallet.balance() });
await wallet.close();
"""


def story(folder):
    program, net = sdk_program(folder, PROGRAM), Net(folder)
    argv = [*program, net.network, net.wallet("alice")]
    need(
        (killed := run([*argv, net.bob, *sys.argv[1:]])).code == -signal.SIGKILL,
        f"no kill: {killed}",
    )
    seen = need((ran := run(argv)).last, f"no balance: {ran}")
    wrong = [it for it in seen["answers"] if it["balance"] != seen["after"] and not it["horizon"] and not it["isBehind"]]
    if wrong:
        raise Bug(f"the account has {seen['after']}, and {len(wrong)} of 30 calls say otherwise: {wrong[0]}")
    return f"each call says {seen['after']}"


main(story)
