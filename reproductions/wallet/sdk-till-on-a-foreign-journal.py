"""D32, D33. The SDK's till opens the journal of another account or network without a word, and answers from it.

A shop tries its till on a test network, and goes live with a new key and the same till's journal. Its first order is `paid` at once, though
nobody has paid anything on that network. `--account` stays on one network and only changes the account: the new account's
stream starts at the old one's cursors, so a payment is never shown. `--control` starts an empty journal.
`--wallet` does the like to a wallet that has signed nothing yet: it shows the other account's balance as its own.
The Rust till has a folder for each network and account, and the Rust wallet checks its first allowance.
"""

from rig import *

SDK = """
const [file, folder, path, label, from] = argv;
const [network, wallet] = [networkOf(file), await walletOf(file, folder)];
const journal = await FileJournal.open(path);
const till = await sdk.Till.open({ network, account: wallet.account, wallet, journal, from: from || 0 }).catch((error) => {
  print({ refused: error.code });
  process.exit(0);
});
const { uri } = await till.request({ amount: 1250n, reference: label });
const outcome = await till.outcome(label, { signal: AbortSignal.timeout(4000) }).catch(() => ({ state: "open" }));
const takings = [];
for (let it; (it = await till.next({ signal: AbortSignal.timeout(3000) }).catch(() => {})); ) takings.push({ id: it.id, mark: it.mark });
print({ uri, ...outcome, takings });
await till.close();
await wallet.close();
"""

BALANCE = """
const wallet = await walletOf(argv[0], argv[1]).catch((error) => (print({ refused: error.code }), process.exit(0)));
print({ balance: await wallet.balance() });
await wallet.close();
"""


def wallet_story(folder):
    program, net = sdk_program(folder, BALANCE), Net(folder)
    carol = net.cli("carol", "wallet", "create", "--bank", 1).last["account"]
    need(call(f"{net.banks[1]}/v1/accounts/{carol}", None, "PUT", net.token(1), 15)[0] == 200, "no account")
    need(run([*program, net.network, net.wallet("bob")]).last, "no balance")
    if "--control" not in sys.argv:
        shutil.copy(net.wallet("carol") / "key.toml", net.wallet("bob") / "key.toml")
    shown = need(run([*program, net.network, net.wallet("carol" if "--control" in sys.argv else "bob")]).last, "no answer")
    if shown.get("balance"):
        raise Bug(f"the account has nothing, and its wallet shows {shown['balance']}")
    return f"the wallet says {shown}"


def story(folder):
    program, test = sdk_program(folder, SDK), Net(folder)
    answer = lambda ran: need(ran.last, f"the till failed: {ran}")
    till = lambda net, name, journal, *more: answer(run([*program, net.network, net.wallet(name), folder / journal, *more]))
    early = test.paid("bob", test.alice, 700, "gift")["id"]
    need(test.cli("alice", "pay", "--request", till(test, "bob", "till", "order-1")["uri"]).code == 0, "the payment failed")
    till(test, "bob", "till", "order-1")
    # Each archive's cursor is saved with the next payment.
    for tip in ("tip-1", "tip-2", "tip-3"):
        test.paid("alice", test.bob, 10, tip)
    first = till(test, "bob", "till", "order-1")
    need(first["state"] == "paid", f"the first sale is {first}")
    journal, mark = ("new-till", "") if "--control" in sys.argv else ("till", first["takings"][-1]["mark"])
    if "--account" in sys.argv:
        second = till(test, "alice", journal, "order-2", mark)
        if "refused" not in second and early not in [it["id"] for it in second["takings"]]:
            raise Bug(f"the new account has been paid 700, and its till shows {second['takings']}")
        return f"the till says {second}"
    (folder / "live").mkdir()
    live = Net(folder / "live")
    second = till(live, "bob", journal, "order-1", mark)
    if second.get("state") == "paid":
        status = call(f"{live.archives[0]}/v1/payments/{second['id']}")[0]
        raise Bug(f"nobody has paid anything on this network, and the till says that order-1 is paid by {second['id'][:8]}, for which the archive answers {status}")
    return f"the till says {second.get('state') or second['refused']}"


main(wallet_story if "--wallet" in sys.argv else story)
