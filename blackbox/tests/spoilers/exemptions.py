"""Each makes one more case of an exemption, which must be counted."""

from ...check import History
from ...journal import SECOND
from .network import confirmations, sent
from .registry import caught_by


def fault(h: History, kind: str, *nodes: str) -> None:
    h.events["fault"].append({"kind": kind, "nodes": list(nodes), "start": 0, "end": 2**62})


def drop_a_payment(h: History) -> str:
    id = sent(h, "honest")["payment"].id
    h.readers["reader-first"] = [event for event in h.readers["reader-first"] if event.get("id") != id]
    return id


def be_late(h: History) -> None:
    last = [event for event in h.events["sent"] if event["kind"] == "honest"][-1]
    last["due"] -= 2 * SECOND


@caught_by("P1 a_receipt_was_shown_to_nobody")
def a_winner_rests_on_a_hidden_vote(h):
    h.ledger.against[id := drop_a_payment(h)].update({0, 1})
    h.ledger.yeses[id].clear()


@caught_by("P1 a_receipt_had_to_be_handed_in")
def a_receipt_is_handed_in(h):
    h.events["handed in"].append({"id": "00"})


@caught_by("P1 a_reader_started_late")
def a_reader_starts_after_a_payment(h):
    drop_a_payment(h)
    h.readers["reader-first"].append({"event": "start", "timestamp": 2**62})


@caught_by("P3 a_pending_payment_confirmed_below_past_perfect")
def a_payment_confirms_long_after_its_timestamp(h):
    h.readers["reader-first"].append(confirmations(h)[0] | {"id": "00"})


@caught_by("P4 the_network_was_overloaded")
def late_under_overload(h):
    be_late(h)
    fault(h, "overload")


@caught_by("P4 no_gateway_was_sound")
def late_with_no_gateway(h):
    be_late(h)
    fault(h, "kill", "gateway-0", "gateway-1")


@caught_by("P4 witnesses_were_down")
def late_with_witnesses_down(h):
    be_late(h)
    fault(h, "kill", "witness-0", "witness-1")


@caught_by("P4 a_payers_clock_was_over_30_s_fast")
def late_by_a_fast_clock(h):
    sent(h, "honest").update(kind="early", due=0)


@caught_by("P5 both_disks_were_rolled_back")
def a_validator_forgets_its_last_votes(h):
    fault(h, "both disks rolled back", "validator-1")
    del h.export.logs[1][10:]


@caught_by("P7 a_source_had_the_other_side_of_a_fork")
def a_source_refuses_a_forked_cut(h):
    fault(h, "equivocate", "validator-1")
    h.commands("same cut")[0].update(code=1, error="validator 1 has forked")
