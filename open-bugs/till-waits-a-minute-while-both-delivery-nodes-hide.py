"""Both of a till's delivery nodes answer, and hide payments. It hears of a paid sale only at its next visit to the archives, up to a minute late.

Breaks B12, since any number of delivery nodes may lie. The SDK's till is tried too if PROJECT has built it. With --control only one node hides."""

from record_rig import *


def story():
    net = Scheme(banks=1, clients=1, relayed=[]).start()
    kinds = ["serve"] + ["sdk-till"] * (Path(os.environ.get("PROJECT", "/none")) / "sdk/typescript/dist").exists()
    buyer, tills = (
        Device(Account(net, "buyer", 0).open(1000), "buyer", "cli", net.file),
        [Device(Account(net, it, 0).open(), it, it, net.clients[0]) for it in kinds],
    )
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
    net.lines(add=[["*", f"delivery-{it}", "hide"] for it in ([1] if CONTROL else [0, 1])])
    # A till visits an archive now and then, so one sale may be lucky. The margin is for a busy machine.
    for heard in map(sell, ("one", "two", "three")):
        if any(state != "paid" or seconds > 3 for state, seconds in heard.values()):
            raise Bug(f"after the payer had its receipt, the tills took {heard}")
    return heard


main(story)
