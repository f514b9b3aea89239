"""P7, and settlement."""

from collections import Counter

from ..protocol.bounds import Timing
from ..protocol.log import cut_lengths
from ..protocol.payment import Payment
from .history import History
from .ledger import Ledger
from .registry import STUCK, check


@check("B11 D24")
def the_audit_is_the_log_that_the_definitions_give(h: History):
    ledger, rows = h.ledger, {row["id"]: row for row in h.audit if row["state"] != "lost"}
    lost = {id for loss in ledger.losses for id in loss.ids} - ledger.listed.keys()
    listed = {row["id"] for row in h.audit if row["state"] == "lost"}
    yield from (f"the audit and the loss notices differ on whether {id} is lost" for id in lost ^ listed)
    yield from (f"the audit and the logs differ on whether {id} exists" for id in rows.keys() ^ ledger.listed.keys())
    for id in rows.keys() & ledger.listed.keys():
        state = "confirmed" if id in ledger.confirmed else "dead" if ledger.is_dead(id) else "open"
        row = rows[id]
        said = "open" if row["state"] in ("pending", "contested") else row["state"]
        if (said, Timing.of(row), row["votes"]) != (state, ledger.timing(id), len(ledger.votes[id])):
            yield f"the audit has {row}, and the logs {state} with {ledger.timing(id)}"
    expected = h.quorum.past_perfect(ledger.heads), len(ledger.confirmed)
    for line in (line for command in h.commands("audit") for line in command["lines"]):
        if (line["past_perfect"], line["confirmed"]) != expected:
            yield f"the audit's past-perfect time and count are not {expected}"


@check("B11 D24")
def one_cut_has_one_digest(h: History):
    audits = h.commands("audit") + h.commands("same cut") + h.commands("two sources")
    digests = {line["digest"] for command in audits for line in command["lines"]}
    if len(digests) > 1:
        yield f"one cut gave {sorted(digests)}"


@check("B11 D24", STUCK)
def every_source_can_be_audited(h: History):
    """A source that holds the other side of a liar's fork cannot have the cut, and must say whose fault that is.

    With the statements' own export as a second source, nothing is excused.
    """
    for step in ("settle", "audit", "same cut", "two sources", "newest", "recheck"):
        if not h.commands(step):
            yield f"the step '{step}' never ran"
        for command in h.commands(step):
            forked = any(f"validator {v}" in command["error"] for v in h.validators_in("equivocate"))
            if command["code"] and not (step == "same cut" and forked):
                yield f"{' '.join(command['arguments'])}: {command['error']}"


@check("B4")
def the_audit_orders_payments_by_their_ranges(h: History):
    for command in h.commands("order"):
        if all(id in h.ledger.confirmed for id in command["ids"]):
            one, other = map(h.ledger.timing, command["ids"])
            expected = "before" if one.max < other.min else "after" if other.max < one.min else "concurrent"
            if [line.get("order") for line in command["lines"]] != [expected]:
                yield f"{command['ids']} should be {expected}, and the audit says {command['lines']} {command['error']}"


@check("D5 D26 D47")
def true_receipts_and_statements_are_accepted(h: History):
    """Otherwise refusing the spoiled ones would show nothing."""
    if not h.commands("unspoiled"):
        yield "nothing was verified"
    yield from (f"{c['arguments'][1]} was refused: {c['error']}" for c in h.commands("unspoiled") if c["code"])


@check("D5 D24 D26 D47")
def spoiled_files_are_refused(h: History):
    for command in h.commands("spoiled"):
        if command["code"] != 1:
            yield f"{' '.join(command['arguments'])} exited with {command['code']}"


def _by_receipt(h: History, statement: dict) -> dict[str, Payment]:
    payments = [Payment.from_json(h.network, receipt["payment"]) for receipt in statement["receipts"]]
    return {payment.id: payment for payment in payments}


@check("D25", STUCK)
def every_final_payment_is_settled(h: History):
    """Every one that is in the logs, has a receipt and could be in them, or was called final by a reader or archive."""
    settled = set(h.ledger.confirmed).union(*(_by_receipt(h, statement) for statement in h.statements))
    for id in h.timings.keys() - settled:
        knowers = sorted({name for name, _ in h.timings[id]})
        if h.must_converge(id) or set(knowers) - {"receipts", "wallet"}:
            yield f"{id} is in no statement, though confirmed by {knowers}"


@check("D25")
def each_payment_is_settled_once(h: History):
    settled, previous, lengths = set(), None, [0] * h.quorum.n
    for statement in h.statements:
        before, lengths = lengths, cut_lengths(statement["cut"])
        if statement["previous"] != previous or any(new < old for new, old in zip(lengths, before)):
            yield f"statement {statement['number']} does not follow the one before"
        confirmed = Ledger(h.network, h.export, lengths).confirmed | _by_receipt(h, statement)
        for id in confirmed.keys() - h.confirmed.keys() - h.timings.keys():
            yield f"statement {statement['number']} settles {id}, which nobody saw confirmed"
        new = [payment for id, payment in confirmed.items() if id not in settled]
        net = Counter()
        for payment in new:
            net[payment.payer.bank] -= payment.amount
            net[payment.payee.bank] += payment.amount
        stated = Counter({position["bank"]: int(position["net"]) for position in statement["positions"]})
        if statement["payments"] != len(new) or stated != net:
            yield f"statement {statement['number']} should have {len(new)} payments and the positions {dict(net)}"
        settled, previous = settled | confirmed.keys(), statement["hash"]
