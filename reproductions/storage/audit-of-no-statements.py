"""B11. `audit --cut` is given a folder with no statement in it, such as an export, or the mount point of the statements' disk. It audits the empty
cut, reports no payment, and exits with 0. With `--control` it is given the statements.
"""

import sys

from rig import TALLYLINE, Bug, Customer, run


def main(net):
    Customer(net, 0).open(100).pay(Customer(net, 1).open(), 1)
    network, books = (["--network", net.dir / "network.toml", "--json"], net.root / "books")
    if net.command([TALLYLINE, "settle", *network, "--statements", books])[0]:
        raise RuntimeError("no statement was made")
    code, lines, errors = net.command([TALLYLINE, "audit", *network, "--cut", books if "--control" in sys.argv else books / "log"])
    if code == 0 and not lines[0]["confirmed"]:
        raise Bug(f"the audit passes with no confirmed payment, and warns of {errors or 'nothing'}")
    return errors or f"{lines[0]['confirmed']} payments are confirmed"


run(main)
