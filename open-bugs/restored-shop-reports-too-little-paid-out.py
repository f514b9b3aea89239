"""A shop refunds 250 and pays a bill of 400. Its folder is then put back from that morning's copy. With every node up, and 15 s after the start,
the day's report still says that nothing was paid back or paid, with no sign that it is behind, and GET /v1/payments/{id} answers
`unknown_payment`, `retry: false`, for the confirmed refund. `--from-key` restores from key.toml alone instead, with the same result.
Breaks B19/F2 (catch up before answering), B2 and D36. The control restarts on the folder as it is."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    shop = Shop(net, owner.dir).start(NOON)
    payment = pays(customer, shop.sell("order-1", 1000)["uri"])
    shop.stop(), shutil.copytree(owner.dir, DIR / "copy"), shop.start(NOON)
    refund = shop.refund(payment, 1, 250)["id"]
    shop.sure("POST", "/v1/payments", {"to": customer.account, "amount": "400", "reference": "invoice-9"})
    sums = lambda: [shop.sure("GET", "/v1/report")[it] for it in ("received", "paid_back", "paid")]
    need(until(lambda: sums() == ["1000", "250", "400"], 10), "the first report is wrong")
    shop.stop()
    if not CONTROL:
        put_back(from_key(owner, "key") if "--from-key" in sys.argv else DIR / "copy", owner.dir)
    shop.start(NOON)
    time.sleep(15)
    (status, answer), now = shop.ask("GET", f"/v1/payments/{refund}"), sums()
    if now != ["1000", "250", "400"] or (status == 404 and not answer["retry"]):
        raise Bug(
            f"received, paid back and paid were 1000, 250 and 400, and are now {now}; asked for the refund, it says {status} {answer.get('code')}"
        )
    return "the report is as it was"


NOON = {"TZ": f"UTC{time.gmtime().tm_hour - 12:+d}"}  # So that the day does not end meanwhile.
main(story)
