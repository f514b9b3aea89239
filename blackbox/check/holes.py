"""An account with too many holes."""

from ..protocol.proof import Endorsement
from .history import History
from .registry import STUCK, check


@check("D42", STUCK)
def too_many_holes_are_refused_and_can_be_closed(h: History):
    """By filling those that the refusal names, or by a floor. Nobody else suffers, and spent money stays spent."""
    if h.has("holes") and len(h.events["holes"]) < 6:
        yield "the account did not get through its story"
    for event in h.events["holes"]:
        step, body, payment = event["step"], event["body"], event["payment"]
        receipt = h.verified(body.get("receipt"))
        if step == "refused":
            holes = [(int(hole["start"]), int(hole["end"])) for hole in body.get("holes", [])]
            good = body.get("code") == "too_many_holes" and holes and all(start < end for start, end in holes)
        elif step == "spent again":
            good = event["status"] == 409
        else:
            good = isinstance(receipt, Endorsement) and receipt.payment.id == payment.id
        if not good:
            yield f"{step}: the payment at {payment.offset} got {event['status']} {body.get('code')}"


@check("D42", STUCK)
def a_payment_refused_for_holes_is_confirmed(h: History):
    """A validator that the quorum needs has refused it. Its wallet alone gets it through, and so do the archives."""
    for event in h.events["hole_fill"]:
        if not event["refused"]:
            yield f"the {event['by']}'s payment was never refused, so this shows nothing"
        elif not isinstance(receipt := h.verified(event["receipt"]), Endorsement) or receipt.payment.id != event["id"]:
            yield f"the {event['by']} left {event['id']} stuck"
