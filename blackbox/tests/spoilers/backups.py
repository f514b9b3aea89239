"""Spoilers of what was seen of mirrors, old copies, hole fills, hidden votes and strangers' links."""

from ...check import CHECKS, History
from ...check.history import Fault
from ...protocol.proof import Endorsement
from .operations import passing
from .registry import caught_by


def skip_one_log(h: History) -> dict:
    # A bank's first marker is issued at 0, which is above no horizon.
    id = next(id for id, votes in h.ledger.votes.items() if len(votes) == h.quorum.n and h.confirmed[id].issued_at)
    return passing(h, HORIZON, "skipped", pruned=[1], horizons=[None] * 3, states={id: "confirmed"})


@caught_by(HORIZON := "an_archives_horizon_covers_what_it_lacks_and_no_liar_sets_it")
def one_validator_gives_an_archive_a_horizon(h):
    skip_one_log(h)["horizons"] = [1] * 3


@caught_by(HORIZON)
def an_archive_hides_its_horizon(h):
    skip_one_log(h)["pruned"] = [1, 2]


@caught_by(HORIZON)
def a_payment_above_the_horizon_is_missing(h):
    event = skip_one_log(h)
    event["states"] = dict.fromkeys(event["states"])


@caught_by(LACKS := "a_bank_that_may_lack_credits_says_so")
def a_bank_hides_its_horizon(h):
    passing(h, LACKS, "bank's horizon", lacks=5, horizon=5)["horizon"] = None


def totals() -> dict:
    return {"nodes": ["bank-0"], "before": {"0:a": [1, 2, 3]}, "after": {"0:a": [1, 2, 3]}}


@caught_by(MIRROR := "a_bank_comes_back_from_its_mirror_alone")
def a_credit_comes_back_twice(h):
    passing(h, MIRROR, "rebuilt", **totals())["after"] = {"0:a": [1, 4, 3]}


@caught_by(COPY := "one_copy_of_a_banks_journal_is_enough")
def a_release_was_in_one_copy_only(h):
    passing(h, COPY, "journal lost", copy="orders", **totals())["after"] = {"0:a": [1, 9, 2]}


@caught_by(COPY)
def a_mirror_stays_damaged(h):
    passing(h, COPY, "journal damaged", nodes=["bank-0"], copy="mirror", mended=True, named=True)["mended"] = False


def refuse_a_till(h: History) -> dict:
    sales = {"sales": ["a", "b"], "taken": ["a"], "anew": ["b", "a"]}
    return passing(h, TILL, "shop", name="shop", mishap="damage", code=1, error="the till is damaged", **sales)


@caught_by(TILL := "an_old_or_damaged_till_is_refused_or_goes_on_rightly")
def an_old_till_shows_a_sale_again(h):
    refuse_a_till(h).update(code=0, taken=["a", "a"])


@caught_by(TILL)
def a_new_till_misses_a_sale(h):
    refuse_a_till(h)["anew"] = ["b"]


def command(h: History, check: str, **notes) -> dict:
    outcome = {"arguments": ["a wallet"], "code": 0, "error": "", "purse": h.events["purse"][0]["account"]}
    return passing(h, check, "command", **(outcome | notes))


@caught_by(SIGNS := "a_wallet_signs_nothing_as_a_lone_copy_or_on_a_false_allowance")
def a_copy_signs_with_no_archive(h):
    command(h, SIGNS, may_list=1, lines=[{}])["lines"].append({})


@caught_by(SIGNS)
def a_wallet_believes_a_false_limit(h):
    line = {"spendable": h.events["purse"][0]["funds"]}
    command(h, SIGNS, deceived_by="bank", lines=[line])
    line["spendable"] += 1


@caught_by(MISLED := "a_misled_wallet_knows_its_payments_and_pays_again")
def a_lying_archive_hides_a_payment_from_a_restore(h):
    command(h, MISLED, knows=["a"], lines=[{"id": "a"}])["lines"] = []


@caught_by(MISLED)
def a_restore_fails_after_a_banks_fault_is_over(h):
    h.faults.append(Fault("kill", ["bank-0"], 10, 20))
    command(h, MISLED, knows=["a"], lines=[], restore_failed=[19, 30])["restore_failed"][0] = 21


@caught_by(HIDDEN := "a_payee_confirms_though_a_vote_is_hidden_from_it")
def a_payee_waits_for_a_hidden_vote(h):
    h.events["started"][0]["extras"].append("blinkered")
    h.blinkered = [{"event": "confirmed", "id": id} for id in h.confirmed]
    assert not list(CHECKS[HIDDEN].run(h))
    unrivalled = next(id for id in h.confirmed if not h.ledger.against[id])
    h.blinkered.remove({"event": "confirmed", "id": unrivalled})


def hole_fill(h: History) -> dict:
    answer = next(a for a in h.answers if a["event"] == "answer" and isinstance(a.get("proof"), Endorsement))
    outcome = {"id": answer["payment"].id, "refused": True, "receipt": answer["body"]["receipt"]}
    return passing(h, HOLE_FILL, "hole_fill", by="archive", **outcome)


@caught_by(HOLE_FILL := "a_payment_refused_for_holes_is_confirmed")
def an_archive_fills_no_holes(h):
    hole_fill(h)["receipt"] = None


@caught_by(HOLE_FILL)
def there_were_no_holes_to_fill(h):
    hole_fill(h)["refused"] = False


def send_gibberish(h: History) -> dict:
    heard = {"frames": 0, "farewell": [0, "malformed"], "closed": True}
    return passing(h, FRAME, "frame", node="gateway-0", what="gibberish", sound=False, greeted=0, **heard)


@caught_by(FRAME := "a_malformed_frame_gets_a_farewell_and_nothing_else")
def a_malformed_frame_is_answered(h):
    send_gibberish(h)["frames"] = 1


@caught_by(FRAME)
def a_malformed_frame_is_to_be_sent_again(h):
    send_gibberish(h)["farewell"][0] = 1


@caught_by(KEYS := "a_witness_and_a_gateway_are_known_by_their_keys")
def a_witness_seats_a_stranger(h):
    passing(h, KEYS, "witness called", nodes=["witness-0"], whose="no", frames=0, closed=True)["closed"] = False


@caught_by(KEYS)
def a_validator_takes_any_witness(h):
    passing(h, KEYS, "other witness", nodes=["validator-0"], answer="HTTP 503 no witness")["answer"] = "HTTP 200 ready"


@caught_by(KEYS)
def a_wallet_takes_any_gateway(h):
    command(h, KEYS, step="other gateways", code=1, lines=[])["code"] = 0


@caught_by(TERM := "every_node_stops_cleanly_on_sigterm")
def a_node_ignores_sigterm(h):
    passing(h, TERM, "terminated", nodes=["bank-0"], code=0)["code"] = None


@caught_by(UNSAVED := "a_wallet_sends_nothing_that_it_could_not_save")
def a_wallet_sends_before_it_saves(h):
    sent = next(payment for payment in h.ledger.payments.values() if payment.reference == b"after-restore")
    event = command(h, UNSAVED, no_room=True, action="pay", code=1, reference="unsaved", purse=str(sent.payer))
    event["reference"] = sent.reference.decode()


@caught_by(JOURNAL := "a_damaged_archive_gives_a_true_receipt_or_none")
def a_damaged_archive_forgets_a_payment(h):
    passing(h, JOURNAL, "from a damaged journal", nodes=["archive-0"], id="a", status=503, body={})["status"] = 404


@caught_by(STATUS := "status_names_what_is_down_and_fails_without_a_quorum")
def status_is_content_without_a_quorum(h):
    down = ["validator-0", "validator-1"]
    passing(h, STATUS, "health", down=down, not_ready=down, code=1)["code"] = 0


@caught_by(TAIL := "an_archive_destroys_nothing_that_follows_damage")
def an_archive_takes_damage_for_a_torn_tail(h):
    passing(h, TAIL, "only copy damaged", nodes=["archive-0"], had=9, has=1, kept=True, named=True)["kept"] = False


@caught_by(WHOLE := "archives_that_are_whole_together_each_become_whole")
def a_salvaged_archive_cannot_be_audited(h):
    passing(h, WHOLE, "only copy damaged", nodes=["archive-0"], had=9, has=9, audit=9)["audit"] = 0
