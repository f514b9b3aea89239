"""A payment reaches the validators after its deadline. All refuse it, and a gateway proves it dead. Its payer, who lost that answer, asks the
archives with `POST /v1/payments/lookup`. Each says `pending`, however often and however long after the deadline it is asked.

Breaks F4 (every payment ends with a proof) and F53: that route's description says "A payment that every validator refused is in no log, so only its bytes
can show that it is dead. If it has no yes, and too few votes against it, the archive has the validators log their noes."
With --control the payment is in time, and the same question gives its receipt."""

from record_rig import *


def story():
    net = Scheme(banks=1, clients=0, relayed=[]).start()
    payer, shop = Account(net, "payer", 0).open(1000), Account(net, "shop", 0).open()
    it, at = payer.books(), int(time.time() * 1e6) - 20 * 10**6
    allowance = wire.Allowance(
        int(it["limit"]), int(it["floor"]), None, int(it["generation"]), 0, bytes.fromhex(it["signature"])
    )
    payment = wire.Payment(
        payer.account,
        shop.account,
        0,
        5,
        0,
        at,
        b"late",
        at + (60 if CONTROL else 10) * 10**6,
        None,
        os.urandom(16),
        allowance,
        b"",
    ).signed(net.wire, payer.seed)
    body = {"payment": base64.b64encode(payment.terms(net.wire) + payment.signature).decode()}
    status, answer = call(net.gateways[0].http + "/v1/payments", "POST", body)
    need(status == 200 if CONTROL else answer.get("code") == "dead", answer)
    ask = lambda: [
        call(it.http + "/v1/payments/lookup?wait_ms=1000", "POST", body, net.member)[1] for it in net.archives
    ]
    if not until(lambda: any(it.get("proof") for it in ask()), 20):
        raise Bug(
            f"30 s after its deadline, the archives say {[(it.get('state'), it.get('noes')) for it in ask()]} of a payment that a gateway has proved dead"
        )
    return "the archives gave its proof"


main(story)
