"""On a closed network, a bank replaces an account's key. The owner's other devices still have the old one, and pay a new bill. None says `other_key`.
They wait for "an archive to list what its key has paid", with every archive up, and answer that a retry can help. It never can.
The bank's `not_the_signer`, for the pass, is taken for an outage.

That breaks D43 (a true `retry`) and the SDK's table of errors. `--control` forms an open network."""

from bank_rig import insist
from record_rig import *


def story():
    net = Scheme(lean=True, relayed=(), clients=0)
    for file in [net.file, *DIR.glob("m??/network.toml")] * CONTROL:
        file.write_text(file.read_text().replace("closed = true", "closed = false"))
    net.start()
    bob, wrong = Account(net, "bob", 1).open(), []
    for kind in "serve", "sdk":
        owner = Account(net, kind, 0).open(1000)
        need(until((device := Device(owner, kind, kind, net.file)).start().ready, 30), "no wallet")
        bill = {"to": bob.account, "amount": "10", "reference": "first"}
        need(device.ask("/v1/payments?wait_s=20", "POST", bill, 60)[0] == 200, "a payment failed")
        need(insist(owner, "/signer", {"key": wire.public(os.urandom(32)).hex()})[0] == 200, "no new key")
        time.sleep(2)
        for _ in range(2):
            status, answer = device.ask("/v1/payments?wait_s=15", "POST", bill | {"reference": "second"}, 60)
        if answer.get("retry") is not False:
            wrong.append(f"{kind}: {status} {answer}")
    if wrong:
        raise Bug("a key that has been replaced is told to retry: " + "; ".join(wrong))
    return "both wallets said that a retry cannot help"


main(story)
