"""D33. An SDK till that is given its `archives` asks the network file's for amendments, and pays nothing back to another bank without them.

The till and its wallet are given both archives' addresses, and those in their network file are out of reach, as behind a proxy or after a move.
`--control` leaves the file's addresses in reach. `--same-bank` has the customer at the shop's bank.
"""

from rig import *

SDK = """
const [network, archives] = [networkOf(argv[0]), argv.slice(2)];
const text = fs.readFileSync(`${argv[1]}/key.toml`, "utf8");
const [bank, key] = [Number(text.match(/bank = (\\d+)/)[1]), new sdk.SecretKey(text.match(/secret = "(\\w+)"/)[1])];
const wallet = await sdk.Wallet.open({ network, key, bank, archives, journal: await FileJournal.open(`${argv[1]}/journal`) });
const onSetback = (where, error) => where === "pay-backs" && print({ setback: error.code });
const journal = await FileJournal.open(`${argv[1]}/till-journal`);
const till = await sdk.Till.open({ network, account: wallet.account, wallet, archives, journal, onSetback });
const { reference } = await till.request({ amount: 1250n, reference: "order-1", expiresInMs: 0 });
print({ reference, ...(await till.outcome(reference)) });
for (;;) print({ disposition: (await till.next()).disposition, isCutOff: till.isCutOff });
"""


def story(folder):
    program, net = sdk_program(folder, SDK), Net(folder)
    payer, account = "alice", net.alice
    if "--same-bank" in sys.argv:
        payer, account = "carol", net.cli("carol", "wallet", "create", "--bank", 1).last["account"]
        url = f"{net.banks[1]}/v1/accounts/{account}"
        need(call(url, None, "PUT", net.token(1), 15)[0] == 200, "no account")
        need(call(f"{url}/deposits/first", {"amount": "5000"}, "PUT", net.token(1), 15)[0] == 200, "no deposit")
    network, log = net.network if "--control" in sys.argv else net.view(net.without("archives")), folder / "till"
    spawn([*program, network, net.wallet("bob"), *net.archives], stdout=log.open("w"))
    lines = lambda: [json.loads(line) for line in log.read_text().split("\n")[:-1]]
    request = need(until(lines, 30), "the request has not ended")[0]
    need(request.get("state") == "expired", "the request has not expired")
    net.paid(payer, net.bob, 1250, request["reference"])
    if until(lambda: [it for it in net.confirmed(net.bob) if it["payee"] == account], 30):
        return "it is paid back"
    raise Bug(f"a late payment is not back after 30 s, with every node up; the till printed {lines()[1:3]} and {len(lines()) - 3} more")


main(story)
