"""An export that reaches past the archives' hole does not let an audit through, although operations.md says that it will.

The export has the start of each log, the archives the middle and the validators the end. Sources are asked once, in order, and only the validator is
asked again. So nobody returns to the archives after the export, and the error advises `--skip-lost-history`, though nothing is lost. With `--control`
the validators still have all that follows the export.
"""

import shutil
import sys

from rig import ARCHIVES, TALLYLINE, Bug, Customer, need, run


def main(net):
    def audit(*arguments):
        return net.command([TALLYLINE, "audit", "--network", net.dir / "network.toml", "--json", *arguments], 90)

    net.shorten_retention()
    payer, shop, export = Customer(net, 0).open(1000), Customer(net, 1).open(), net.root / "export"
    net.prune()
    need(lambda: audit("--export", export)[0] == 0, "the log is exported")
    net.stop(*ARCHIVES)
    need(lambda: audit("--export", export, "--from", "validators")[0] == 0, "the export is past the archives")
    for archive in ARCHIVES:
        shutil.rmtree(net.data(archive))
        net.skip_lost_history(archive, True)
    if "--control" in sys.argv:
        net.stop(*(names := [f"validator-{index}" for index in range(6)]))
        for name in names:
            net.configure(name, lambda text: text.replace("retention_s = 1\n", "retention_s = 3600\n"))
        net.start(*names)
    net.start(*ARCHIVES)
    if "--control" not in sys.argv:
        net.prune()
    sale = payer.pay(shop, 1)

    outcomes = []
    for sources in [("network", export), (export, "network")]:
        listing = net.root / "payments.csv"
        code, _, error = audit("--from", sources[0], "--from", sources[1], "--csv", listing)
        print("from", *sources, "exits with", code, error)
        outcomes.append("fails" if code else "whole" if f"{sale.id},confirmed" in listing.read_text() else "lacks the newest sale")
    shutil.copytree(export, net.root / "copy")
    need(lambda: audit("--export", net.root / "copy")[0] == 0, "a copy of the export is extended, so no record is lost")
    if "whole" not in outcomes:
        raise Bug(f"every record is in some source, and the audit {outcomes[0]}; with the export first it {outcomes[1]}")
    return "the sources together give the whole log"


run(main)
