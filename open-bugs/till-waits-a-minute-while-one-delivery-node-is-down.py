"""One of the two delivery nodes is down, and the till knows it: its connections are refused. The other hides payments. A till drops the archives'
streams because two nodes check each other, and does not open them again when only one is left. So it hears of a paid sale up to a minute late,
with every archive up.

Breaks F14 (promises.md: "One delivery node that hides a payment costs a till under a second"). The SDK's till is tried too if PROJECT has built it.
With --hung the second node hides nothing, and is only paused. With --control the first stays up."""

from record_rig import *


def story():
    net = Scheme(banks=1, clients=1, relayed=[]).start()
    kinds = ["serve"] + ["sdk-till"] * (Path(os.environ.get("PROJECT", "/none")) / "sdk/typescript/dist").exists()
    buyer, tills = (
        Device(Account(net, "buyer", 0).open(1000), "buyer", "cli", net.file),
        [Device(Account(net, it, 0).open(), it, it, net.clients[0]) for it in kinds],
    )
    CONTROL or net.deliveries[0].stop(signal.SIGTERM)
    [need(until(it.start().ready, 30), "no till") for it in tills]

    def listen(till, id, since, heard):
        event = until(
            lambda: next((it for it in till.ask("/v1/events")[1].get("events", ()) if it["id"] == id), None), 70
        )
        heard[till.kind] = event and event["disposition"], round(time.time() - since, 1)

    def sell(label):
        heard = {}
        for till in tills:
            uri = need(
                till.ask(f"/v1/sales/{label}", "PUT", {"amount": "5", "expires_in_s": 300})[1].get("uri"), "no sale"
            )
            time.sleep(1)
            need((ran := buyer.run("pay", "--request", uri)).code == 0, ran)
            threading.Thread(target=listen, args=(till, ran.last["id"], time.time(), heard)).start()
        need(until(lambda: len(heard) == len(tills), 80), "no answer")
        return heard

    need(all(state == "paid" and seconds < 3 for state, seconds in sell("before").values()), "a sound node is slow")
    time.sleep(2)
    net.deliveries[1].kid.send_signal(signal.SIGSTOP) if "--hung" in sys.argv else net.lines(
        add=[["*", "delivery-1", "hide"]]
    )
    # A till visits an archive now and then, so one sale may be lucky. The margin is for a busy machine.
    for heard in map(sell, ("one", "two", "three")):
        if any(state != "paid" or seconds > 3 for state, seconds in heard.values()):
            raise Bug(f"after the payer had its receipt, the tills took {heard}")
    return heard


main(story)
