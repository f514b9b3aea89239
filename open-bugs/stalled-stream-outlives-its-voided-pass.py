"""At a delivery node, a stream whose client has stopped reading is never checked, and shows new payments long after its pass is void.

Bob's pass opens three streams, whose client reads nothing. Some payments fill their buffers. His key is then replaced, as after a theft, and
every node refuses the old pass. 35, 50 and 65 s later Alice pays him again, and each time the client reads on in one of the streams. It is sent
the new payment, whole. There is no fault anywhere, and nothing ends a stalled stream, so each is good for one look at any later time.

It breaks D64 (a new key ends the open streams of the old passes within 30 s) and E5. With --control, the client reads all the time."""

from doors_rig import *


def story():
    net = FullNet().start()
    alice, bob, node = Wallet(net, "alice", 0, 100000), Wallet(net, "bob", 1), net.delivery[0]
    old, path = pass_of(bob), f"/v1/accounts/{bob.account}/receipts"
    streams = [Stream(node, path, old, reads=CONTROL) for _ in range(3)]
    need(all(it.status == 200 for it in streams), "the pass opens no stream")
    (DIR / "sales.csv").write_text(
        "address,amount,reference\n" + "".join(f"{bob.account},1,sale-{it}\n" for it in range(2000))
    )
    need((ran := alice.run("pay", "--batch", DIR / "sales.csv")).code == 0, f"the sales failed: {ran}")
    time.sleep(1)

    signer = net.entries["auditors"][1]["link_key"]  # any other key
    need(until(lambda: bob.order("/signer", {"key": signer})[0] == 200, 20), "no new key")
    need(
        until(lambda: all(call(it.http + "/v1/pass", token=old)[0] == 401 for it in net.archives), 10),
        "an archive accepts the old pass",
    )
    need(Stream(node, path, old).status == 401, "the old pass opens a new stream")
    voided_at, shown = time.time(), []
    for stream, age in zip(streams, (35, 50, 65)):
        time.sleep(voided_at + age - time.time())
        alice.paid(bob, 777, f"private-{age}")
        time.sleep(1)
        stream.read_on()
        until(lambda: stream.ended, 3)
        shown += [age] * (f"private-{age}".encode() in stream.heard)
    if shown:
        raise Bug(
            f"the voided pass was sent the payments that were made {shown} s after every node had begun to refuse it"
        )
    return "the voided pass was sent no later payment"


main(story)
