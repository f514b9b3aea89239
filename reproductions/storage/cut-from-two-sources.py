"""The audit of a cut fails, although each record is in one of the sources that it is given.

An auditor has an earlier export, and the validators still have all that came after it. The archives are down. With a cut, each source's
records are thrown away before the next is asked, so no order of the two `--from` works, and `settle --check` fails in the same way.
With `--control` the validators have pruned nothing.
"""

import sys

from rig import ARCHIVES, TALLYLINE, Bug, Customer, need, run


def main(net):
    def tallyline(command, *arguments):
        return net.command([TALLYLINE, command, "--network", net.dir / "network.toml", "--json", *arguments], 90)

    if "--control" not in sys.argv:
        net.shorten_retention()
        net.prune()
    payer, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    earlier, books, cut = net.root / "earlier", net.root / "books", net.root / "cut.json"
    need(lambda: tallyline("settle", "--statements", books)[0] == 0, "a statement is made")
    need(lambda: tallyline("audit", "--export", earlier)[0] == 0, "the log is exported")
    # From here on the validators prune nothing that the export lacks, since no archive has it.
    net.stop(*ARCHIVES)
    need(lambda: tallyline("audit", "--export", earlier, "--from", "validators")[0] == 0, "the export is past the archives")

    payer.pay(shop, 1)
    need(lambda: tallyline("settle", "--statements", books)[0] == 0, "another statement is made")
    code, (newest,), _ = tallyline("audit", "--from", "validators", "--from", earlier, "--save-cut", cut)
    need(lambda: code == 0 and not newest["cut_short"], "the two sources give the whole log")

    failures = []
    for first, second in [("validators", earlier), (earlier, "validators")]:
        for command in [("audit", "--cut", cut), ("settle", "--statements", books, "--check")]:
            code, _, error = tallyline(*command, "--from", first, "--from", second)
            print(command[0], "from", first, "and", second, "exits with", code, error)
            failures += [error.splitlines()[0]] if code else []
    if failures:
        raise Bug(f"the two sources gave a cut, and {len(failures)} of 4 checks from the same two fail: {failures[0]}")
    return "the two sources together give the cut"


run(main)
