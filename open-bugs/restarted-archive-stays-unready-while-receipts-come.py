"""Archive 0 can be called but cannot call out, so wallets hand it their receipts. Archive 1 is sound, 100 ms from archive 0, and is
restarted. It is not ready for as long as people pay. The control leaves archive 0's lines whole."""

from record_rig import *


def story():
    net, paid, done = Scheme(clients=1).start(), [], threading.Event()
    sink = Account(net, "sink", 1).open()
    devices = [Device(Account(net, f"a{i}", 0).open(100000), f"d{i}", "serve", net.file).start() for i in range(16)]

    def pay(device):
        for n in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            paid.append(
                device.ask("/v1/payments?wait_s=5", "POST", {"to": sink.account, "amount": "1", "reference": f"r{n}"})
            )
            time.sleep(random.random() * 0.2)

    need(until(lambda: all(it.ready() for it in devices), 20), "no wallets")
    net.lines([["archive-1", "archive-0", "delay", 100]] + [["archive-0", "*", "reset"]] * (not CONTROL))
    [threading.Thread(target=pay, args=[it], daemon=True).start() for it in devices]
    time.sleep(12), need(paid[-1][0] == 200, paid[-1])
    print(len(paid) // 12, "payments a second")
    (node := net.archives[1]).stop(signal.SIGTERM), node.start()
    began = time.time()
    if until(node.ready, 20):
        return f"ready after {time.time() - began:.1f} s"
    why, began = node.why(), time.time()
    done.set(), until(node.ready, 40)
    raise Bug(f"after 20 s, {why}. Ready: {node.ready()}, {time.time() - began:.1f} s after the last payment")


main(story)
