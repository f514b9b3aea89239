"""The lines from every client to one validator stall. It goes on sealing heartbeats with no gap, as it may for 1.5 s. After 1.2 s it is killed, and it is started again 3 s later.
Its gap then begins at its last heartbeat. So its log claims for ever that it was receiving during the first second of a silence of over 4 s, in which a payment was confirmed without it.

Breaks B10 (a time in which a validator heard nothing is a declared gap), and protocol.md section 11 ("declares all of the silence a gap"). With --control it is not killed, and the same time is in a gap."""

from core_rig import *


def story():
    net, is_open = Members(), threading.Event()
    validator, address = net.validators[5], net.entries["validators"][5]["address"]
    door, begin = (
        socket.create_server(("127.0.0.1", BASE + 90)),
        lambda *it: threading.Thread(target=quietly, args=it, daemon=True).start(),
    )

    def quietly(work, *ends):
        try:
            work(*ends)
        except OSError:
            [it.close() for it in ends]

    def carry(source, sink):
        while (data := source.recv(1 << 16)) and is_open.wait():
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)

    def join(near):
        far = socket.create_connection(("127.0.0.1", int(address.rpartition(":")[2])))
        begin(carry, near, far), begin(carry, far, near)

    is_open.set(), begin(lambda: [begin(join, door.accept()[0]) for _ in range(10000)])
    for node in net.gateways + net.archives + net.banks:
        (node.home / "network.toml").write_text(
            net.file.read_text().replace(f'"{address}"', f'"127.0.0.1:{BASE + 90}"')
        )
    net.start()
    alice, bob = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 0)
    time.sleep(2), alice.paid(bob, 1, "before")
    is_open.clear()
    cut = time.time()
    time.sleep(0.6)
    missed = alice.paid(bob, 1, "during")["timestamp"]
    need(time.time() < cut + 1, "the machine is too slow")
    time.sleep(cut + 1.2 - time.time())
    CONTROL or validator.stop()
    time.sleep(3)
    CONTROL or validator.start()
    time.sleep(2), is_open.set(), time.sleep(4)
    gaps = [
        it
        for it in must("audit", "--network", net.file, "--json").last["gaps"]
        if it["validator"] == 5 and it["to"] > cut * 1e6
    ]
    need(gaps, "the audit shows no gap at all")
    said = f"it heard nothing from 0 s on, and missed a payment at {missed / 1e6 - cut:.2f} s; its first gap begins at {min(it['from'] for it in gaps) / 1e6 - cut:.2f} s"
    if not any(it["from"] <= missed <= it["to"] for it in gaps):
        raise Bug(said)
    return said


main(story)
