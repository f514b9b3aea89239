"""B2, B11, D8. An honest payment's receipt has one liar's vote, which is in no log, and is handed to the archives as every wallet does.
An honest validator that missed the payment is then never sent it, so every later audit calls it pending. One that is not handed in is finished.
"""

import asyncio
import base64
import csv
import time
import tomllib

from rig import Record, Scenario, call, forged_receipt, offer, wait_until
from small import main, need

from blackbox.protocol.account import Account
from blackbox.protocol.signatures import SecretKey

ABSENT, LIAR = 4, 5


def story(net):
    addresses = [validator["address"] for validator in tomllib.loads(net.file.read_text())["validators"]]
    handed_in, other = (Record(net, Scenario(6, 0, 0)).sign(SecretKey(), Account(2, SecretKey().public), 7) for _ in range(2))
    net.kill([f"validator-{ABSENT}", f"validator-{LIAR}"])
    votes = {it.id: [asyncio.run(offer(net, address, it, asyncio.Barrier(1))) for address in addresses[:ABSENT]] for it in (handed_in, other)}
    need(all(map(all, votes.values())), "a validator did not vote")
    body = {"proof": base64.b64encode(forged_receipt(net, LIAR, handed_in, votes[handed_in.id], 10**6)).decode()}
    for url in net.network.archives:
        need(wait_until(lambda: call("POST", f"{url}/v1/receipts", body)[0] == 200, 10), "an archive did not take the receipt")
    net.start(f"validator-{ABSENT}")
    states = {}

    def is_audited() -> bool:
        time.sleep(2)
        if net.command("audit", "--csv", "audit.csv")["code"] == 0:
            states.update({row[0]: f"{row[1]} with {row[6]} votes" for row in csv.reader((net.folder / "audit.csv").open())})
        return all(states.get(it.id, "").startswith("confirmed") for it in (handed_in, other))

    is_whole = wait_until(is_audited, 40)
    need(states.get(other.id, "").startswith("confirmed"), "the other payment was not finished either")
    return not is_whole, f"the audit has the payment whose receipt both archives hold as {states.get(handed_in.id)}, and the other as {states[other.id]}"


main(story)
