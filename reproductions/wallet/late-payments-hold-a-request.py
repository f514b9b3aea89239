"""D33. A till fetched every late payment's receipt again, one by one, within one deadline. With a few too many the request never ended, and none went back.

Its archives take 200 ms for each answer, and 20 customers' payments came late while it was off. `--one` has one payment and 1.6 s.
`--control` has those payments in the wrong amount, and one of them right. `--sdk` uses the SDK's till.
"""

from rig import *

SDK = """
const [network, wallet] = [networkOf(argv[0]), await walletOf(argv[0], argv[1])];
const till = await sdk.Till.open({ network, account: wallet.account, wallet, journal: await FileJournal.open(`${argv[1]}/till-journal`) });
const { reference } = await till.request({ amount: 1250n, reference: "order-1", expiresInMs: 1000 });
print({ reference });
if (argv[2]) process.exit(0);
for (;;) await till.next();
"""


def slow(target, seconds):
    """A relay that holds back each piece that a client sends. Returns its URL."""
    listener, (host, port) = socket.create_server(("127.0.0.1", next(PORTS))), target.removeprefix("http://").split(":")

    def carry(source, sink, delay):
        try:
            while data := source.recv(1 << 16):
                time.sleep(delay)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection((host, int(port)))
            for way in ((near, far, seconds), (far, near, 0)):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def story(folder):
    count, delay = (1, 1.6) if "--one" in sys.argv else (20, 0.2)
    program = "--sdk" in sys.argv and sdk_program(folder, SDK)
    net = Net(folder)
    names = [f"customer-{index}" for index in range(count)]
    for name in names:
        url = f"{net.banks[1]}/v1/accounts/{net.cli(name, 'wallet', 'create', '--bank', 1).last['account']}"
        need(call(url, None, "PUT", net.token(1), 15)[0] == 200, "no account")
        need(call(f"{url}/deposits/first", {"amount": "5000"}, "PUT", net.token(1), 15)[0] == 200, "no deposit")
    opened = run([*program, net.network, net.wallet("bob"), "once"]) if program else net.request("bob", 1250, "order-1", "--expires-in-s", 1)
    reference = need(opened.last.get("reference"), f"no request: {opened}")
    time.sleep(2)
    for index, name in enumerate(names):
        is_wrong = "--control" in sys.argv and (index > 0 or count == 1)
        net.archived(net.paid(name, net.bob, 1251 if is_wrong else 1250, reference)["id"])

    start = lambda network: spawn([*program, network, net.wallet("bob")]) if program else net.watch("bob", network)
    till = start(net.view({url: slow(url, delay) for url in net.archives}))
    back = lambda: len([it for it in net.confirmed(net.bob) if it["payee"] != net.bob])
    if until(lambda: back() == count, 60):
        return f"all {count} are paid back"
    need(till.poll() is None, "the till has stopped")
    end(till)
    seen = f"{back()} of {count} late payments are back after 60 s, and the shop has {len(net.confirmed(net.bob)) - back()} keeps"
    start(net.network)
    until(lambda: back() == count, 25)
    raise Bug(f"with archives {delay} s away, {seen}; with near archives, {back()} then went back")


main(story)
