"""A member puts a URL that ends in a slash in its `public.toml`. The network file drops the slash, and `member check` then says that the
member's entry was changed. With --control there is no slash.
"""

import re
import sys

from rig.network import FOLDER, Bug, Net, main, must, tallyline


def story() -> str:
    net = Net()
    home, slash = net.gateways[0].home, "" if "--control" in sys.argv else "/"
    part = home / "public.toml"
    part.write_text(re.sub(r'(?m)^(http = ".*)"$', rf'\1{slash}"', part.read_text()))
    (home / "network.toml").unlink()
    parts = sorted(FOLDER.glob("member-*/public.toml"))
    must("network", "assemble", "--name", "money", "--currency", "EUR", "--out", home / "network.toml", *parts)
    if (done := tallyline("member", "check", "--dir", home)).returncode:
        raise Bug(f"the check of an unchanged part says: {' '.join(done.stdout.splitlines()[-1].split())}")
    return "the check passes"


main(story)
