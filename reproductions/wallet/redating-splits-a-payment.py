"""D39, B7. One lying server strands the money of a payer who has one device, and never cancels or restores.

The rent is signed 80 s fast. With the clock right, the next bill once had it signed again, after a probe: a cancel of one unit, to learn the time.
The payer's line fails just after her first receipt, and an archive that lies keeps every payment for the rent that it is shown. When the first one's date has come, it gives one to four validators, and the other to two.
With `--sdk` the liar is the gateway, which passes on the probe and holds the rest. `--control` has no next bill, and the liar does what it can.
"""

import base64

from rig import *

SDK = """
const real = Date.now;
Date.now = () => real() + 1000 * Number(process.env.CLOCK_AHEAD_S ?? 0);
const wallet = await walletOf(argv[0], argv[1]);
const [bill, waiting] = [{ payee: argv[2], amount: BigInt(argv[3]), reference: argv[4] }, { signal: AbortSignal.timeout(4000) }];
const work = argv[4] === "afterwards" ? wallet.resume(waiting).catch(() => {}).then(() => wallet.reclaim()) : wallet.pay(bill, waiting);
await Promise.race([work.catch(() => {}), sleep(10000)]);
print({ rent: wallet.payments.filter((it) => it.payment.terms.amount === 900000n).map(({ id, state }) => ({ id, state })) });
await wallet.close();
process.exit(0);
"""
RENT = 900_000


def submit(gateway, payment):
    request = urllib.request.Request(f"{gateway}/v1/payments", payment, {"content-type": "application/octet-stream"})
    try:
        answer = OPENER.open(request, timeout=5)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    except OSError:
        return 502, b"{}"
    return answer.status, answer.read()


def holding_gateway(real, hold):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            payment = self.rfile.read(int(self.headers["content-length"]))
            status, content = (502, b"{}") if hold(payment) else submit(real, payment)
            self.send_response(status)
            self.send_header("content-length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", next(PORTS)), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def line_that_fails(target, has_failed):
    """A relay that carries nothing more from the payer once it has brought her something as long as a receipt."""
    listener, (host, port) = socket.create_server(("127.0.0.1", next(PORTS))), target.split(":")

    def carry(near):
        is_past_handshake = False
        with near, socket.create_connection((host, int(port))) as far:
            while True:
                for side in select.select([near, far], [], [])[0]:
                    if not (data := side.recv(1 << 16)):
                        return
                    if side is far:
                        is_past_handshake and len(data) > 400 and has_failed.set()
                        is_past_handshake = True
                        near.sendall(data)
                    elif not has_failed.is_set():
                        far.sendall(data)

    def accept():
        while True:
            threading.Thread(target=carry, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def story(folder):
    is_sdk, is_control, seen = "--sdk" in sys.argv, "--control" in sys.argv, {}
    program, net = is_sdk and sdk_program(folder, SDK), Net(folder)
    # These two gateways are only the liar's way to reach only some of the validators.
    links = [net.behind_relays("gateway-0", validators=[4, 5]), net.behind_relays("gateway-1", validators=[0, 1, 2, 3])]
    hold = lambda payment: b"the-rent" in payment and seen.setdefault(payment, True)
    if is_sdk:
        view = net.view({gateway: holding_gateway(gateway, hold) for gateway in net.gateways})
        pay = lambda amount, bill, network=view, env=None: run([*program, network, net.wallet("alice"), net.bob, amount, bill], env=env)
    else:
        has_failed = threading.Event()
        note = lambda path, body: path.endswith("/lookup") and hold(base64.b64decode(body["payment"])) and None
        lines = {it["address"]: line_that_fails(it["address"], has_failed) for it in net.file["gateways"]}
        view = net.view(lines | {net.archives[1]: impostor(net.archives[1], lambda *asked: note(*asked) or None)})
        pay = lambda amount, bill, env=None: net.pay("alice", net.bob, amount, bill, "--timeout-s", 4, network=view, env=env)

    date = time.time() + 80
    pay(RENT, "the-rent", env=wrong_clock(folder, 80))
    is_control or pay(100, "coffee")
    print(f"the liar has {len(seen)} payments for the rent", flush=True)
    need(seen, "the liar has seen nothing")

    time.sleep(date - 25 - time.time())
    for link in links:
        link.clear()
    sends = [threading.Thread(target=submit, args=pair) for pair in zip(net.gateways, seen)]
    [send.start() for send in sends]
    time.sleep(0.4)
    for link in links:
        link.set()
    time.sleep(5)

    # From here on the payer reaches every server, and none lies.
    if is_sdk:
        rent = pay(0, "afterwards", net.network).last["rent"]
    else:
        net.cli("alice", "wallet", "resume", "--timeout-s", 4)
        rent = [it for it in net.cli("alice", "wallet", "list").lines if it["amount"] == RENT]
        net.cli("alice", "wallet", "cancel", rent[0]["id"], "--timeout-s", 4)
        net.cli("alice", "wallet", "reclaim", "--timeout-s", 4)
    time.sleep(3)
    states = [call(f"{net.archives[0]}/v1/payments/{it['id']}")[1] for it in rent]
    states = ", ".join(f"{it.get('state')} with {it.get('votes')} votes" for it in states)
    received, released = net.limit(net.bob, 1) - 1_000_000, net.limit(net.alice, 0) - 1_000_000
    if received < RENT and released < RENT:
        raise Bug(f"the rent's payments are {states}; the payee has {received} of {RENT}, and the bank has given back {released}")
    return f"the rent is {states}"


main(story)
