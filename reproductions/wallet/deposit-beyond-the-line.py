"""D27. An account's own cancels take its limit near the end of its line. The bank then answers 200 to a deposit for which the line has no
room, and the limit does not rise by it. It takes sums near 2^62. With `--control` there is one cancel fewer, and the deposit fits.
"""

from rig import *

PROGRAM = """
const wallet = await walletOf(argv[0], argv[1]);
for (let round = 0; round < Number(argv[3]); round++) {
  const amount = await wallet.balance();
  await wallet.cancel(await wallet.prepare({ payee: argv[2], amount, reference: `wrong-${round}` }));
  await wallet.reclaim();
}
print({ balance: String(await wallet.balance()) });
await wallet.close();
"""


def story(folder):
    program, net = sdk_program(folder, PROGRAM), Net(folder)
    deposit = lambda name, amount: call(f"{net.banks[0]}/v1/accounts/{net.alice}/deposits/{name}", {"amount": str(amount)}, "PUT", net.token(0))
    need(deposit("float", 2**62 - 1_000_001)[0] == 200, "no deposit")
    ran = run([*program, net.network, net.wallet("alice"), net.bob, 2 if "--control" in sys.argv else 3])
    need(ran.code == 0, f"no cancels: {ran}")
    before, (status, answer) = net.limit(net.alice, 0), deposit("cash", 1000)
    rise = net.limit(net.alice, 0) - before
    if status == 200 and rise != 1000:
        raise Bug(f"a deposit of 1000 is answered 200, and the limit of {before} rises by {rise}")
    need(status in (200, 409), f"{status} {answer}")
    return f"the deposit is answered {status}, and the limit rises by {rise}"


main(story)
