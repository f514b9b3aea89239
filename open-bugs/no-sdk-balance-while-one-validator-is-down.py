"""The SDK's `balance()` throws for a bank's customers for as long as one validator is down.

While that validator is down, one archive and then the bank are restarted cleanly, with their disks. Every running node is ready, payments
go through, and nothing is missing. But that archive's exceptions have a horizon until every log is level, the bank puts it on each account
though two archives have none, and the SDK turns it into `catching_up`. So it does for an account that is opened after the horizon.

Breaks B18, F20 and F3, with f out. --control: the validator stays up. Needs PROJECT, with the SDK built."""

from record_rig import *


def story():
    net = Scheme(lean=True, clients=1, relayed=())
    net.start()
    CONTROL or net.validators[5].stop(signal.SIGTERM)
    for node in net.archives[1], net.banks[0]:
        node.stop(signal.SIGTERM), node.start()
        need(until(node.ready, 60), node.why())
    time.sleep(40)
    alice, bob = Account(net, "alice", 0).open(1000), Account(net, "bob", 1).open()
    phone = Device(alice, "phone", "sdk", net.file).start()
    need(until(phone.ready, 30), phone.why())
    bill = {"to": bob.account, "amount": "100", "reference": "rent"}
    need((paid := phone.ask("/v1/payments?wait_s=20", "POST", bill, 30))[0] == 200, paid)
    if until(lambda: phone.ask("/v1/balance")[1].get("spendable") == "900", 20):
        return "the balance is given"
    refusal = phone.ask("/v1/balance")[1]
    need(refusal.get("code") == "catching_up" and all(it.ready() for it in net.archives + net.banks), refusal)
    net.validators[5].start()
    ends = until(lambda: phone.ask("/v1/balance")[0] == 200, 30)
    raise Bug(
        f"a minute after the restarts: {refusal['detail']!r}. It {'ends' if ends else 'lasts'} when the validator is back"
    )


main(story)
