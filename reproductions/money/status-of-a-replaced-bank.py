"""D46. A bank's key has leaked, so it is suspended and added again with a new key, at the same URL, as docs/operations.md says. That service
answers `unknown_account` for the old index before it looks at its own state, and `status` takes that for a bank which gives allowances.
With --control the new bank has another URL.
"""

import json
import shutil
import signal
import sys

from rig.network import FOLDER, Bug, Net, call, free_ports, main, must, tallyline
from rig.people import Operator, Passer


def story() -> str:
    net = Net().start()
    old, account = net.banks[0], Passer(net, Operator(net.banks[0])).account

    def amend(*change) -> None:
        must("amendment", "propose", "--network", net.file, *change, "--out", draft := FOLDER / "draft.json")
        for validator in net.validators:
            must("amendment", "sign", "--config", validator.config, draft)
        must("amendment", "publish", "--network", net.file, draft)

    old.stop(signal.SIGTERM)
    net.ports = iter([free_ports(2) if "--control" in sys.argv else int(old.http.rpartition(":")[2])])
    home = net.join(6, ["bank"])
    if (net.banks[2].http == old.http) == ("--control" in sys.argv):
        raise RuntimeError(f"the new bank is at {net.banks[2].http}, and the old one at {old.http}")
    amend("--suspend", 0), amend("--add", home / "public.toml"), amend("--resume", 2)
    must("amendment", "fetch", "--network", net.file)
    shutil.copy(net.file, home)
    net.banks[2].start().expect_ready()

    rows = json.loads(tallyline("status", "--network", net.file, "--json").stdout)["nodes"]
    if next(it["ready"] for it in rows if (it["role"], it["index"]) == ("bank", 0)):
        raise Bug(f"`status` calls bank 0 ready, which nobody runs; its customer is told {call('GET', f'{old.http}/v1/accounts/{account}')[1]['detail']!r}")
    return "`status` calls bank 0 down"


main(story)
