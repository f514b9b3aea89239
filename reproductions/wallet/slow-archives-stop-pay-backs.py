"""D33. A till whose archives each take 1.2 s to answer never pays back to another bank, though all else works and no bank is suspended.

It waits 3 s for every other answer, but only 1 s for the list of amendments, and pays nothing back without that. It logs nothing.
`--control` has the archives take 0.7 s. `--same-bank` has a customer of the shop's own bank pay.
`--sdk` uses the SDK's till, which waits 2 s, with archives that take 2.2 s, or 1.5 s with `--control`.
"""

from rig import *

SDK = """
const [network, wallet] = [networkOf(argv[0]), await walletOf(argv[0], argv[1])];
const till = await sdk.Till.open({ network, account: wallet.account, wallet, journal: await FileJournal.open(`${argv[1]}/till-journal`) });
print(await till.request({ amount: 1250n, reference: "order-1", expiresInMs: 300_000 }));
for (;;) print({ disposition: (await till.next()).disposition });
"""


def far(target, seconds):
    """A TCP relay that holds each request for so long."""
    listener, (host, port) = socket.create_server(("127.0.0.1", next(PORTS))), target.removeprefix("http://").split(":")

    def carry(near):
        try:
            with near, socket.create_connection((host, int(port))) as other:
                while True:
                    for side in select.select([near, other], [], [])[0]:
                        if not (data := side.recv(1 << 16)):
                            return
                        side is near and time.sleep(seconds)
                        (other if side is near else near).sendall(data)
        except OSError:
            pass

    def accept():
        while True:
            threading.Thread(target=carry, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def story(folder):
    program = "--sdk" in sys.argv and sdk_program(folder, SDK)
    net, name, delay = Net(folder), "alice", ((2.2, 1.5) if program else (1.2, 0.7))["--control" in sys.argv]
    payer = net.alice
    if "--same-bank" in sys.argv:
        name, payer = "carol", net.cli("carol", "wallet", "create", "--bank", 1).last["account"]
        url = f"{net.banks[1]}/v1/accounts/{payer}"
        need(call(url, None, "PUT", net.token(1), 15)[0] == 200, "no account")
        need(call(f"{url}/deposits/first", {"amount": "5000"}, "PUT", net.token(1), 15)[0] == 200, "no deposit")
    view = net.view({archive: far(archive, delay) for archive in net.archives})
    log, errors = folder / "takings", folder / "errors"
    lines = lambda: [json.loads(line) for line in log.read_text().split("\n")[:-1]]
    if program:
        spawn([*program, view, net.wallet("bob")], stdout=log.open("w"), stderr=errors.open("w"))
        reference = need(until(lines, 20), "no request")[0]["uri"].partition("reference=")[2].partition("&")[0]
    else:
        reference = net.request("bob", 1250, "order-1", network=view).last["reference"]
        spawn(net.argv("bob", "wallet", "watch", network=view), stdout=log.open("w"), stderr=errors.open("w"))
    net.paid(name, net.bob, 1200, reference)
    began = time.monotonic()
    disposition = need(until(lambda: lines()[bool(program) :], 20), "the till does not hear of the payment")[0].get("disposition")
    if until(lambda: [it for it in net.confirmed(net.bob) if it["payee"] == payer], 45):
        return f"it is paid back after {time.monotonic() - began:.1f} s"
    raise Bug(f"the till calls it `{disposition}`, and has not paid it back after 45 s; its errors: {errors.read_text()!r}")


main(story)
