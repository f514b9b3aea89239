"""The checks of a record made beside a large load can fail too. bench/machines.py makes one on loopback addresses."""

import pickle
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path

from .. import machines
from ..check import History
from ..check.beside import Sample, _certainly_away
from ..check.registry import SLOW, checks_of
from ..journal import SECOND
from ..protocol.bounds import Quorum
from ..rig import PROGRAMS

BESIDE = checks_of(Sample)
# Each wait ends as soon as it can. These only tell late, which is not judged here, from never.
# The run `beside/a-load` has the usual limits.
PATIENCE = "patience_s=120,catch_up_s=120,overtime_s=90"


def record(folder: Path) -> Sample:
    scenario = machines.SCENARIOS["a-load"]
    machines.run(replace(scenario, text=f"{scenario.text},{PATIENCE}"), folder / "record", PROGRAMS)
    return Sample(folder / "record")


def _events(h: Sample) -> list[dict]:
    return next(iter(h.readers.values()))


def _drop(h: Sample, unwanted) -> None:
    _events(h)[:] = [event for event in _events(h) if not unwanted(event)]


def _a_loser(h: Sample) -> dict:
    hopeless = {sent["payment"] for sent in h.events["sent"] if sent["kind"] == "hopeless"}
    ids = {p.id for p in hopeless if p.is_valid(h.network) and any(map(p.is_rival, h.confirmed.values()))}
    return next(event for event in h.events["votes"] if event["id"] in ids and "votes" in event["body"])


def lose_a_payment(h: Sample) -> None:
    _drop(h, lambda event: event.get("id") == next(iter(h.confirmed)))


def confirm_a_loser(h: Sample) -> None:
    h.timings[_a_loser(h)["id"]] = next(iter(h.timings.values()))


def close_the_past_early(h: Sample) -> None:
    _events(h).insert(0, {"event": "past_perfect", "timestamp": h.events["started"][0]["until"]})


def answer_late(h: Sample) -> None:
    next(sent for sent in h.events["sent"] if sent["kind"] == "honest")["due"] -= SECOND


def miss_the_fault(h: Sample) -> None:
    h.events["away"].clear()


def go_back_in_number_and_time(h: Sample) -> None:
    """Both together, as on an old disk, so that only the order in which the votes came out shows it."""
    (first, *_), (last, id, at) = h.votes[1][0], max(h.votes[1])
    h.votes[1].append((last._replace(sequence=first.sequence, timestamp=first.timestamp), id, at))


def go_back_in_time(h: Sample) -> None:
    vote, id, at = max(h.votes[1])
    h.votes[1].append((vote._replace(sequence=vote.sequence + 1, timestamp=1), id, at))


def date_a_payment_twice(h: Sample) -> None:
    vote, id, at = h.votes[1][0]
    h.votes[1].append((vote._replace(first_yes=vote.first_yes + 1), id, at))


def vote_for_a_rival(h: Sample) -> None:
    loser = {sent["payment"].id: sent["payment"] for sent in h.events["sent"]}[_a_loser(h)["id"]]
    winner = next(each for each in h.archived if each.votes and each.payment.is_rival(loser))
    h.archived.append(replace(winner, payment=loser))


def cut_a_log_short(h: Sample) -> None:
    del h.export.logs[1][10:]


def drop_a_seal(h: Sample) -> None:
    del h.export.logs[1][-2]


def hide_the_gap(h: Sample) -> None:
    _drop(h, lambda event: event["event"] == "gap")


def vote_in_a_gap(h: Sample) -> None:
    _events(h).append({"event": "gap", "validator": 1, "from": 0, "to": 2**63})


def hold_up_the_wallet(h: Sample) -> None:
    next(command for command in h.events["command"] if "bill" in command and command["code"] == 0)["asked"] -= SECOND


def let_a_cut_off_validator_vote(h: Sample) -> None:
    h.events["fault"].append({"kind": "cut", "nodes": ["validator-1"], "start": 0, "end": None})


def break_an_extra(h: Sample) -> None:
    h.events["broken"].append({"what": "an audit", "error": "TimeoutError"})


def lose_a_taking(h: Sample) -> None:
    h.till.pop()


def fail_an_audit(h: Sample) -> None:
    h.commands("cut")[1]["code"] = 1


def audit_from_one_source(h: Sample) -> None:
    for command in h.commands("cut"):
        command["arguments"][command["arguments"].index("--from") + 1] = "archive-0"


def change_a_digest(h: Sample) -> None:
    h.commands("cut")[1]["lines"][0]["digest"] = "00"


def audit_one_vote_fewer(h: Sample) -> None:
    for row in h.audit:
        row["votes"] = h.quorum.alpha - 1
        row["state"] = "pending"


def hold_up_the_load(h: Sample) -> None:
    h.background[0]["seconds"][0]["max_ms"] = 10**6


def leave_the_loads_rival_open(h: Sample) -> None:
    h.background[0]["check"]["endings"]["unended"] += 1


def end_the_loads_rival_late(h: Sample) -> None:
    h.background[0]["check"]["endings"]["double_spends"]["max_ms"] = 10**6


def miss_the_peak(h: Sample) -> None:
    h.quorum = Quorum(150, 29, 1)
    h.background[0] |= {"scenario": {"rate": 120_000}, "tills": 60_000, "p99_ms": 200, "till_p99_ms": 301}


def mint_a_cent(h: Sample) -> None:
    h.events["bank"].append({"account": "nobody", "last": True, "status": 200, "body": {"balance": "1"}})


def unbalance_the_books(h: Sample) -> None:
    h.background[0] |= {"banks": 2, "books_balance": False, "books": {}}


def leave_a_rival_pending(h: Sample) -> None:
    rival = next(
        sent["payment"] for sent in h.events["sent"] if sent["kind"] == "rival" and not sent["payment"].is_cancel
    )
    h.events["lookup"].append(
        {"payment": rival, "archive": 0, "asked": 2**62, "last": True, "body": {"state": "pending"}}
    )


SPOILERS = {
    "the_loads_payments_take_a_second_and_its_backlog_drains": [hold_up_the_load],
    "the_loads_double_spends_end_in_five_seconds_or_with_the_backlog": [
        leave_the_loads_rival_open,
        end_the_loads_rival_late,
    ],
    "at_the_peak_payers_and_tills_wait_300_ms": [miss_the_peak],
    "the_banks_end_with_the_balances_that_the_payments_give": [mint_a_cent, unbalance_the_books],
    "no_double_spend_is_left_pending": [leave_a_rival_pending],
    "the_wallet_pays_and_the_till_shows_every_bill": [lose_a_taking],
    "every_reader_audited_a_cut_from_two_sources": [fail_an_audit, audit_from_one_source],
    "a_cut_has_one_digest_and_every_vote_under_it": [change_a_digest, audit_one_vote_fewer],
    "every_reader_and_archive_ends_with_every_confirmed_payment": [lose_a_payment],
    "what_is_called_confirmed_has_a_quorum": [confirm_a_loser],
    "nobody_elses_payment_appears_below_past_perfect": [close_the_past_early],
    "with_at_most_f_down_a_payment_takes_a_second_at_most": [answer_late, hold_up_the_wallet],
    "the_recording_is_whole": [miss_the_fault, let_a_cut_off_validator_vote, break_an_extra],
    "no_validator_signs_a_lower_number_or_time": [go_back_in_number_and_time, go_back_in_time],
    "no_honest_validator_votes_twice_or_for_rivals": [vote_for_a_rival, date_a_payment_twice],
    "each_copied_log_is_one_signed_chain_with_every_vote_given_out": [cut_a_log_short, drop_a_seal],
    "every_absence_is_shown_as_a_gap_and_has_no_vote_in_it": [hide_the_gap, vote_in_a_gap],
}


class Absences(unittest.TestCase):
    def test_silence_shows_one_only_when_planned_and_refusal_always(self):
        def spans(state, planned):
            polls = [{"state": state, "asked": at * SECOND, "at": (at + 1) * SECOND} for at in (0, 2, 4)]
            return [(span["start"], span["end"]) for span in _certainly_away(polls, planned)]

        self.assertEqual(spans("silent", []), [])
        self.assertEqual(spans("silent", [(SECOND, 9 * SECOND)]), [(3_100_000, 3_900_000)])
        self.assertEqual(spans("refused", []), [(1_100_000, 3_900_000)])


class EveryCheckCanFail(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        with tempfile.TemporaryDirectory() as folder:
            cls.saved = pickle.dumps(record(Path(folder)))

    def test_no_check_is_left_out(self):
        self.assertEqual(set(SPOILERS), BESIDE.keys() - checks_of(History).keys())

    def test_the_true_record_has_no_wrong_answer(self):
        sample = pickle.loads(self.saved)
        for name, check in BESIDE.items():
            if check.failure != SLOW:
                with self.subTest(name):
                    self.assertEqual(list(check.run(sample))[:3], [])

    def test_a_rival_that_nobody_stamped_need_not_end(self):
        sample, check = pickle.loads(self.saved), BESIDE["no_double_spend_is_left_pending"]
        leave_a_rival_pending(sample)
        lookup = sample.events["lookup"][-1]
        lookup["payment"] = replace(lookup["payment"], salt=bytes(16))
        sample.events["sent"].append({"payment": lookup["payment"], "kind": "rival", "at": 0})
        for votes in (0, 1):
            lookup["body"]["votes"] = votes
            self.assertEqual(len(list(check.run(sample))), votes)

    def test_each_spoiled_record_has_a_new_finding(self):
        for name, spoilers in SPOILERS.items():
            before = set(BESIDE[name].run(pickle.loads(self.saved)))
            for spoil in spoilers:
                with self.subTest(spoil.__name__):
                    spoiled = pickle.loads(self.saved)
                    spoil(spoiled)
                    self.assertTrue(set(BESIDE[name].run(spoiled)) - before)
