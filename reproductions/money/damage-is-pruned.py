"""B2, D18. One bundle rots in every archive while the validators still have it. Each archive raises its alarm, and must not go on to let the
validators prune the last whole copies. After a salvage of each, they prune again.
"""

import random
import shutil
import signal
import time

from rig.network import Bug, Net, begin, call, expect, flip, frozen, main, until
from rig.people import Operator, Passer


def story() -> str:
    net, rng = Net().shorten_retention(3600).start(), random.Random(1)
    shop, payer, busy = (Passer(net, Operator(net.banks[0])) for _ in range(3))
    payment = payer.pay(rng, shop.account)
    journals = [max((it.data / "journal").glob("*.journal")) for it in net.archives]
    expect(lambda: all(payment.signature in it.read_bytes() for it in journals), "every archive has the payment")
    with frozen([it.process for it in net.archives]):
        for file in journals:
            flip(file, file.read_bytes().index(payment.signature))
    expect(lambda: all(it.metric("archive_damaged") for it in net.archives), "every archive raises the alarm")

    copies = [file for it in net.validators for file in it.data.glob("*.log") if payment.signature in file.read_bytes()]
    for validator in net.validators:
        validator.stop(signal.SIGTERM)
        validator.configure(retention_s=1)
        validator.start().expect_ready()

    def keep_logs_moving() -> None:
        while True:
            time.sleep(0.01)
            busy.pay(rng, payer.account)

    begin(keep_logs_moving)
    if until(lambda: not any(it.exists() for it in copies), 60):
        raise Bug(f"all {len(copies)} whole copies of a bundle were pruned, on the word of archives that knew theirs to be damaged")
    for archive in net.archives:
        archive.stop(signal.SIGTERM)
        shutil.rmtree(archive.data / "index")
        archive.start().expect_ready()
        expect(lambda: call("GET", f"{archive.http}/v1/payments/{payment.id}/receipt")[0] == 200, "the salvage brings the payment back")
    expect(lambda: not any(it.exists() for it in copies), "the validators prune again")
    return "the validators kept the bundle until it was salvaged"


main(story)
