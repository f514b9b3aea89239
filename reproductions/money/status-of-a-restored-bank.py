"""D46. Both banks have lost their disks, and wait for their operators. They answer 503 for every account, so no bank gives an allowance.
`status` shows each as `ready`, says nothing of the restore, and exits with 0. With --control the operators have restored them.
"""

import json
import sys

from rig.network import Bug, Net, call, empty, main, tallyline, until
from rig.people import Operator, Passer


def story() -> str:
    net = Net().start()
    operators = [Operator(bank) for bank in net.banks]
    accounts = [Passer(net, operator).account for operator in operators]
    for operator in operators:
        operator.bank.stop()
        empty(operator.bank.data, operator.bank.mirror)
        operator.bank.start()
        if not until(lambda: operator.bank.metric("bank_incomplete"), 60) or "--control" in sys.argv and not operator.restore(60):
            raise RuntimeError("the restore did not go as documented")
    until(lambda: not tallyline("status", "--network", net.file).returncode, 20)
    done = tallyline("status", "--network", net.file, "--json")
    rows = [it["reason"] or "ready" for it in json.loads(done.stdout)["nodes"] if it["role"] == "bank"]
    answers = [call("GET", f"{bank.http}/v1/accounts/{account}")[0] for bank, account in zip(net.banks, accounts)]
    saw = f"the banks answer {answers} for their only accounts, and status shows {rows} and exits with {done.returncode}"
    if (200 in answers) != (done.returncode == 0):
        raise Bug(saw)
    return saw


main(story)
