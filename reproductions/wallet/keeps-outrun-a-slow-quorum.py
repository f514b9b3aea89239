"""While a quorum is slow, payments confirm but no request ends, and the shop signs keep after keep.

One validator is down, and what is sent to another takes `--delay` seconds (3). Four votes release a keep's unit, so the wallet settles it as
released before the fifth comes, never looks at its receipt, and signs the next. `--control` leaves validator 5 running. `--sdk` uses the SDK's till.
"""

import queue

from rig import *

SDK = """
const [network, wallet] = [networkOf(argv[0]), await walletOf(argv[0], argv[1])];
await wallet.balance();
const till = await sdk.Till.open({ network, account: wallet.account, wallet, journal: await FileJournal.open(`${argv[1]}/till-journal`) });
print(await till.request({ amount: 1250n, reference: "order-1" }));
print(await till.outcome("order-1"));
"""
PATIENCE = 45


def slow_relay(target, delay):
    """What goes to `target` comes `delay[0]` seconds late."""
    listener = socket.create_server(("127.0.0.1", next(PORTS)))
    host, port = target.split(":")

    def take(source, sink, delay):
        line = queue.Queue()
        threading.Thread(target=give, args=(line, sink), daemon=True).start()
        try:
            while data := source.recv(1 << 16):
                line.put((time.monotonic() + delay[0], data))
        except OSError:
            pass
        line.put(None)

    def give(line, sink):
        try:
            for due, data in iter(line.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection((host, int(port)))
            for way in ((near, far, delay), (far, near, [0])):
                threading.Thread(target=take, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def story(folder):
    program = "--sdk" in sys.argv and sdk_program(folder, SDK)
    net, log, delay = Net(folder), folder / "till", [0]
    address = net.file["validators"][0]["address"]
    view = net.view({address: slow_relay(address, delay)})
    for name in ("gateway-0", "gateway-1", "archive-0", "archive-1"):
        net.kill(name)
        net.start(name, view)
    lines = lambda: [json.loads(line) for line in log.read_text().split("\n")[:-1]]
    order = net.argv("bob", "request", "--amount", 1250, "--reference", "order-1", "--wait", network=view)
    spawn([*program, view, net.wallet("bob")] if program else order, stdout=log.open("w"))
    request = need(until(lines, 30), "no request")[0]

    if "--control" not in sys.argv:
        net.kill("validator-5")
    delay[0] = float(sys.argv[sys.argv.index("--delay") + 1]) if "--delay" in sys.argv else 3
    paid = net.cli("alice", "pay", "--request", request["uri"], network=view)
    need(paid.code == 0, f"the payment failed: {paid}")
    began = time.monotonic()
    outcome = until(lambda: lines()[1:], PATIENCE)
    took = time.monotonic() - began
    keeps = len([it for it in net.confirmed(net.bob) if it["payee"] == net.bob])
    if not outcome:
        raise Bug(f"Alice paid in {paid.seconds:.1f} s; {PATIENCE} s later the request is open, and the archive has {keeps} confirmed keeps of it")
    return f"Alice paid in {paid.seconds:.1f} s, and the request was {outcome[0]['state']} {took:.1f} s later, with {keeps} keeps"


main(story)
