"""`pay --help` says that with --reference the same command never makes a second payment. With `--reference ""`, as from an unset variable, it does."""

from rig import *


def story(folder):
    net = Net(folder)
    runs = [net.pay("alice", net.bob, 100, "rent" if "--control" in sys.argv else "") for _ in range(2)]
    ids = {ran.last["id"] for ran in runs if ran.code == 0}
    if len(ids) > 1:
        raise Bug("the same command, with --reference, made two confirmed payments")
    return f"{len(ids)} payment"


main(story)
