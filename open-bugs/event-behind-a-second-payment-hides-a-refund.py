"""A Rust till judges events ahead, and gives them out later. Beside a second payment, which is waited for for 10 s, another sale's event says
`paid` with `returned` 0, some 8 s after its refund was final, in `wallet watch`, if it comes after that payment.
Breaks rule 4 ("`returned` is 0 only if that held within the last 2 s") and F23, with no fault. The control refunds before the events are read."""

from till_rig import *


def story():
    net = ShopNet().start()
    one, two, owner = Wallet(net, "one", 0, 5000), Wallet(net, "two", 0, 5000), Wallet(net, "shop", 1)
    lane, other = Shop(net, terminal(owner, "lane")).start(), terminal(owner, "other")
    before = pays(one, lane.sell("order-1", 700)["uri"])
    uri = lane.sell("order-2", 100)["uri"]
    pays(one, uri), pays(two, uri)
    after = pays(one, lane.sell("order-3", 700)["uri"])
    need(until(lambda: owns(owner) == 1600, 20), "the shop was not credited")
    said, refunded_at = [], {}

    def refund():
        for payment in (before, after):
            must("refund", "--payment", payment, "--number", 1, *owner.place())
            refunded_at[payment] = time.time()

    def watch():
        words = ["wallet", "watch", "--count", 4, "--network", net.file, "--wallet", other, "--json"]
        for line in spawn([T, *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout:
            said.append(("wallet watch", time.time(), json.loads(line)))

    def serve():
        said.extend([("/v1/events", time.time(), it) for it in lane.sure("GET", "/v1/events")["events"]])

    CONTROL and refund()
    time.sleep(3)
    readers = [threading.Thread(target=it, daemon=True) for it in (watch, serve)]
    [it.start() for it in readers]
    CONTROL or (time.sleep(2), refund())
    [it.join(40) for it in readers]
    said = [(who, at - refunded_at[it["id"]], it) for who, at, it in said if it.get("id") in refunded_at]
    need(len(said) >= 3, f"too few events: {said}")
    stale = [
        f"{who} says `{it['disposition']}` and returned 0, {age:.1f} s after the refund was final"
        for who, age, it in said
        if age > 4 and str(it["returned"]) == "0"
    ]
    if stale:
        raise Bug("; ".join(stale))
    need(all(age < 2 or str(it["returned"]) != "0" for _, age, it in said), "the refunds were too slow to tell")
    return f"returned is {[it['returned'] for *_, it in said]}"


main(story)
