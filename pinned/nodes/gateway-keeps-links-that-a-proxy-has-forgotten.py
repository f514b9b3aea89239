"""A TCP proxy between a gateway and the validators stops passing on its open connections, though its machine still acknowledges their bytes.
New connections work. The gateway never dials again, and stays without a quorum.

Breaks B7 and B18. It is what is left of `forgotten-connection-is-never-redialled`. With --control the proxy closes those connections."""
from kit import *

OPEN, LOST = [], set()


def proxy(port, target):
    listener = socket.create_server(("127.0.0.1", port))

    def carry(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                source in LOST or sink.sendall(data)
            source in LOST or sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while near := listener.accept()[0]:
            with contextlib.suppress(OSError):
                OPEN.extend([near, far := socket.create_connection(("127.0.0.1", int(target.rpartition(":")[2])))])
                meanwhile(carry, near, far), meanwhile(carry, far, near)

    meanwhile(serve)
    return f"127.0.0.1:{port}"


def story():
    net = Core()
    gateway, text = net.gateways[0], net.file.read_text()
    for it in net.entries["validators"]:
        text = text.replace(f'"{it["address"]}"', f'"{proxy(next(net.ports), it["address"])}"')
    (gateway.home / "far.toml").write_text(text), gateway.set(network="far.toml")
    net.start()
    ann, bob = Payer(net, 0), Payer(net, 1)
    ann.pay(bob), LOST.update(OPEN)
    for it in list(LOST) * CONTROL:
        with contextlib.suppress(OSError):
            it.shutdown(socket.SHUT_RDWR)
    began = time.time()
    if until(lambda: net.post(Payer(net, 0).next(bob), timeout=3)[0] == 200, 60, 1):
        return f"it confirms again after {time.time() - began:.0f} s"
    ann.pay(bob, node=net.gateways[1])
    raise Bug(f"60 s on, with every validator up and new connections working, {gateway.why()[:200]}")


main(story)
