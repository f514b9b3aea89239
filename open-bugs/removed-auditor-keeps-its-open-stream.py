"""On a closed network, an auditor has a stream of an account's payments open at an archive, and an amendment removes it. Its new requests
are refused at once, but its open stream is checked only every 30 s. So it is still sent a payment that is made 12 s after the removal.

It breaks D62: running nodes shut out a removed node within 10 s, and show it no payment or receipt. --control opens the stream after the removal."""

from ops_rig import *


def story():
    net = Net().start()
    alice, bob, heard = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 1), bytearray()
    shown = must("pass", "--network", net.file, "--keys", net.banks[0].home / "auditor.key").out.split()[0]
    archive = net.archives[0]

    def listen():
        link = socket.create_connection(("127.0.0.1", int(archive.http.rpartition(":")[2])))
        link.sendall(
            f"GET /v1/accounts/{bob.account}/incoming HTTP/1.1\r\nHost: archive\r\nAccept: text/event-stream\r\nAuthorization: Bearer {shown}\r\n\r\n".encode()
        )
        threading.Thread(
            target=lambda: [heard.extend(it) for it in iter(lambda: link.recv(65536), b"")], daemon=True
        ).start()

    if not CONTROL:
        listen()
        first = alice.paid(bob, 1, "before")["id"]
        need(until(lambda: first.encode() in heard, 5), f"the stream shows nothing: {heard[:400]}")
    amend(net, "--remove", net.entries["auditors"][0]["link_key"])
    need(
        until(lambda: call(archive.http + "/v1/positions", token=shown)[0] == 401, 10),
        "the archive has not heard of the removal",
    )
    if CONTROL:
        listen()
    time.sleep(12)
    second = alice.paid(bob, 2, "after")["id"]
    if until(lambda: second.encode() in heard, 3):
        raise Bug(
            "the removed auditor was sent a payment that was made 12 s after the archive had begun to refuse its pass"
        )
    return "the removed auditor was sent nothing"


main(story)
