"""B19. A wallet that knows itself to be behind lists fewer payments than it once did, and says nothing of that.

It has only its key, or with `--backup` is an old copy that has been opened once. `--control` runs `wallet restore` first.
"""

from rig import *


def story(folder):
    net = Net(folder)
    net.paid("alice", net.bob, 100, "bill-1")
    put_back = net.backup("alice")
    id = net.paid("alice", net.bob, 200, "bill-2")["id"]
    net.archived(id)
    need(id in net.cli("alice", "wallet", "list").out, "it was never listed")
    if "--backup" in sys.argv:
        put_back()
        net.cli("alice", "wallet", "list")
    else:
        net.lose_all_but_the_key("alice")
    if "--control" in sys.argv:
        need(net.cli("alice", "wallet", "restore").code == 0, "no restore")
    listed, proof = net.cli("alice", "wallet", "list"), net.cli("alice", "wallet", "proof", id, folder / "proof")
    if id not in listed.out and listed.code == 0 and not listed.err:
        raise Bug(f"`wallet list` exits with 0 and no warning, and has {len(listed.lines)} of 2 paid bills; `wallet proof`: {proof.err}")
    return f"it lists the payment, or says why not: {listed.err}"


main(story)
