"""A delivery node lets a voided pass in, although two of the three archives have just told it that the pass is revoked.

Archive 0 is cut off from the validators and the other archives. Bob's key is then replaced, as after a theft. Archives 1 and 2 and his bank
refuse the old pass. A delivery node asks the archives in turn, goes on past each `revoked`, and takes the first yes. So at every delivery
node the old pass opens new streams, its open streams outlive the 30 s, and both are sent a later payment whole.

It breaks D64 (a new key voids passes at once, and ends their streams in 30 s), and F6 and B18 (a minority of bad or cut-off archives
changes no answer). With --control, no line is cut."""

from archive_rig import lines_of, without_archive
from doors_rig import *


def story():
    net = FullNet()
    lines = lines_of(net, net.archives[0])
    net.start()
    alice, bob = Wallet(net, "alice", 0, 10000), Wallet(net, "bob", 1)
    old, path = pass_of(bob), f"/v1/accounts/{bob.account}/receipts"
    before = [Stream(node, path, old) for node in net.delivery]
    need(all(it.status == 200 for it in before), "the pass opens no stream")
    CONTROL or [line.cut() for line in lines]

    signer = net.entries["auditors"][1]["link_key"]  # any other key
    need(until(lambda: bob.order("/signer", {"key": signer})[0] == 200, 20), "no new key")
    is_revoked = lambda archive: call(archive.http + "/v1/pass", token=old)[1].get("reason") == "revoked"
    need(until(lambda: all(map(is_revoked, net.archives[1:])), 10), "archives 1 and 2 accept the old pass")
    time.sleep(35)

    after, alice.view = [Stream(node, path, old) for node in net.delivery], without_archive(net, 0)
    alice.paid(bob, 777, "after-the-new-key")
    time.sleep(2)
    shown = lambda streams: sum(b"after-the-new-key" in it.heard for it in streams)
    if shown(before) or shown(after):
        raise Bug(
            f"35 s after two of three archives began to say `revoked`, the old pass was sent a new payment on {shown(before)} of 2 old streams "
            f"and {shown(after)} of 2 new ones (statuses {[it.status for it in after]})"
        )
    return f"the old streams ended, and new ones got {[it.status for it in after]}"


main(story)
