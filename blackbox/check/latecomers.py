"""A payment that is sent again long after it was confirmed. Other checks see that it counts only once."""

from ..protocol.proof import Endorsement
from .history import History
from .registry import STUCK, check


@check("D4", STUCK)
def a_payment_sent_again_gets_its_receipt(h: History):
    """From the gateway while validators remember their votes, restarts or not. After that, from an archive."""
    if not h.events["sent again"]:
        yield "nothing was sent again"
    receipts = [answer for answer in h.answers if isinstance(answer.get("proof"), Endorsement)]
    for again in h.events["sent again"]:
        id = again["id"]
        answers = [answer for answer in receipts if answer["asked"] >= again["at"] and answer["proof"].payment.id == id]
        may_ask_archive = h.events["short memory"] or not h.honest_logs_suffice(id)
        if not any(a["event"] == "answer" or (may_ask_archive and a.get("by_latecomer")) for a in answers):
            yield f"{id} got no receipt when it was sent again"


@check("D3 D37")
def a_wallet_that_slept_finds_its_payment_and_pays_no_more(h: History):
    if not (h.events["asleep"] and h.commands("woken")):
        yield "no wallet slept and woke"
    for asleep in h.events["asleep"]:
        holders = ((id, p) for id, p in (h.ledger.payments | h.confirmed).items() if not p.allowance.signer)
        made = [id for id, payment in holders if str(payment.payer) == asleep["account"]]
        if len(made) != 1:
            yield f"one bill became the payments {made}"
        for command in h.commands("woken"):
            if command["code"] or [line["id"] for line in command["lines"]] != made[:1]:
                yield f"{command['arguments'][2]} woke to {command['lines']} {command['error']}"


@check("B21 D19", STUCK)
def validators_really_pruned(h: History):
    """Where they were set to. Otherwise that run would show nothing about pruning."""
    again = {event["id"] for event in h.events["sent again"]}
    for event in h.events["pruned"]:
        log, first = h.export.logs[event["validator"]], int(event["first"])
        oldest = min((min(h.ledger.votes[id].values()) for id in again & h.ledger.confirmed.keys()), default=0)
        if log[first].seal.timestamp <= oldest:
            yield f"validator {event['validator']} still had its log from seal {first}"
