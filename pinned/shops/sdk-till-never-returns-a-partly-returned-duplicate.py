"""An SDK till refunds 300 of a sale. While it is off, the code is paid again, and the shop's bank returns 400 of that second payment.
The till is opened again with its wallet. Until that wallet pays some bill, it pays neither payment back, so the shop keeps 1300 where it should keep 700 or less, and each refund by
the label throws `duplicate_owed` with `retry: true`. Breaks D33, F117 and D43. The control has no return."""
from shop_rig import *

REFUND = "(await till.refund('tea', { amount: 300n, number: 1 }, within(20))).id"


def story():
    net = Net().start()
    ann, ben, owner = Wallet(net, "ann", 0, 5000), Wallet(net, "ben", 0, 5000), Wallet(net, "shop", 1)
    done = lambda *a, **k: need(until(lambda: (it := owner.order(*a, **k))[0] == 200 and it, 30), f"{a} failed")[1]
    app = App(net.file).wallet(owner, "sdk").till(owner, "sdk")
    uri = app.must("(await till.request({ amount: 1000n, reference: 'tea' })).uri")
    ann.must("pay", "--request", uri), app.must("till.outcome('tea', within(30))")
    app.must(REFUND), app.close()
    id = ben.must("pay", "--request", uri)["id"]
    need(until(lambda: owner.owns() == 1700, 20), "the shop was not credited")
    if not CONTROL:
        frozen = done("/frozen")["generation"]
        done(f"/returns/{id}", {"amount": "400"})
        need(until(lambda: ben.owns() == 4400, 30), "the return did not arrive")
        done(f"/frozen?replaces={frozen}", method="DELETE")
    app = App(net.file).wallet(owner, "sdk").till(owner, "sdk")
    if until(lambda: owner.owns() <= 1000, 60, 1):
        return f"one payment went back, and the shop has {owner.owns()}"
    kept, refund = owner.owns(), app.ask(REFUND)
    app.must("(await wallet.pay({ payee: to, amount: 1n, reference: 'it can pay' }, within(20))).id", to=ann.account)
    print("once the wallet has paid a bill, one goes back:", bool(until(lambda: owner.owns() <= 1000, 30, 1)))
    raise Bug(f"60 s on, the shop kept {kept} of a sale of 1000, though its wallet can pay, and a refund by the label gets {refund.get('error')} with retry {refund.get('retry')}")


main(story)
