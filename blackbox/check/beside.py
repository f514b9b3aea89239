"""The checks of a record made beside a large load. With no whole log, they rest on receipts and on what readers said.

They hold the system to the promises as worded: there is no time to recover, and nothing is excused for a hidden vote.
"""

import base64
import itertools
import json
import math
from collections import defaultdict
from functools import cached_property, partial
from pathlib import Path

from .. import journal
from ..journal import ABSENT, LIES, SECOND, indexes
from ..protocol.log import Export, Record, cut_lengths
from ..protocol.payment import Payment
from ..protocol.proof import Death, Endorsement, Vote, decode_endorsement
from ..protocol.wire import decode
from ..record.beside import PREFIX, balances
from ..watch import CLOCKS_DIFFER
from . import finality, liveness, money, validators, wallets
from .endings import ENDS_WITHIN
from .history import History
from .ledger import rival_pairs
from .registry import SLOW, STUCK, check, share


class Sample(History):
    """A folder with a folder from each recorder."""

    def __init__(self, folder: Path):
        parts = sorted(file.parent for file in folder.glob("*/clients.jsonl"))
        readers = [part for part in parts if any(part.glob("reader-*.jsonl"))]
        [customers] = [part for part in parts if part not in readers]
        super().__init__(customers)
        self.cuts: dict[str, tuple[dict, list[dict]]] = {}
        for part in readers:
            self.evidence |= {str(f.relative_to(folder)): f.read_bytes() for f in part.glob("evidence/**/*.evidence")}
            if rows := journal.read(part / "audit.jsonl"):
                self.cuts[part.name] = (
                    json.loads((part / "cut.json").read_text()),
                    [row for row in rows if row["state"] != "lost"],
                )
                self.audit += rows
            self.readers |= {file.stem: journal.read(file) for file in part.glob("reader-*.jsonl")}
            for event in journal.read(part / "clients.jsonl"):
                self.events[event["event"]].append(event)
        self.export = Export([[] for _ in range(self.quorum.n)], {})
        for page in self.events.pop("log", []):
            self.export.logs[page["validator"]] += [decode(base64.b64decode(r), Record.decode) for r in page["records"]]
        # bench/machines.py leaves the lab's report in a folder beside this one.
        self.background = journal.read(Path(str(folder.resolve()).removesuffix("-record"), "report.json"))
        self.lapses = self._lapses()
        for validator, polls in self.lapses:
            spans = _certainly_away(polls, self._planned_absences(validator))
            self.events["away"] += [{"nodes": [f"validator-{validator}"], **span} for span in spans]

    def _planned_absences(self, validator: int) -> list[tuple[int, float]]:
        """With no schedule, faults come from outside, at any time."""
        faults = [(it["zero"] + f["at_s"] * SECOND, f) for it in self.events["schedule"] for f in it["faults"]]
        own = [(start, f) for start, f in faults if f["kind"] in ABSENT and validator in f["validators"]]
        return [(start, start + f["for_s"] * SECOND) for start, f in own] if faults else [(0, math.inf)]

    def _lapses(self) -> list[tuple[int, list[dict]]]:
        """Each run of polls that a validator failed, with the good one that ended it."""
        runs = defaultdict(list)
        for poll in self.events["poll"]:
            runs[poll["validator"], poll["last_good"]].append(poll)
        return [(validator, polls) for (validator, _), polls in runs.items()]

    @cached_property
    def timings(self) -> dict:
        """Without the wallet's payments that readers' outputs were sifted of, or the withdrawals after their end."""
        end, every = min((it["at"] for it in self.events["emptying"]), default=math.inf), History.timings.func(self)
        kept = ((id, reports) for id, reports in every.items() if id.startswith(PREFIX.hex()))
        return {id: reports for id, reports in kept if min(it.timestamp for _, it in reports) < end - CLOCKS_DIFFER}

    def must_converge(self, id: str) -> bool:
        return True

    @cached_property
    def given(self) -> list[tuple[dict, Endorsement]]:
        """All the signed votes that were handed out, with the answer that they came in."""
        proofs = [(answer, answer["proof"]) for answer in self.answers if "proof" in answer]
        return [(a, e) for a, proof in proofs for e in (proof.rivals if isinstance(proof, Death) else [proof])]

    @cached_property
    def archived(self) -> list[Endorsement]:
        """The signed yeses of round 0 that the archives hold for payments with rivals."""
        encoded = filter(None, (event["body"].get("endorsement") for event in self.events["endorsement"]))
        return [decode(base64.b64decode(each), partial(decode_endorsement, self.network)) for each in encoded]

    @cached_property
    def votes(self) -> dict[int, list[tuple[Vote, str, int]]]:
        """Each honest validator's votes, with the payment and when the vote was first seen."""
        seen = defaultdict(dict)
        for answer, endorsement in sorted(self.given, key=lambda pair: pair[0]["at"]):
            for validator, vote in endorsement.votes.items():
                seen[validator].setdefault((vote, endorsement.payment.id), answer["at"])
        return {v: [(*key, at) for key, at in seen[v].items()] for v in self.honest}

    def outages(self, *_excuses: str) -> list[tuple[int, float]]:
        """When more than f were lying, cut off, or not ready: from a validator's last good answer to its next."""
        struck = {v for fault in self.faults for v in indexes(fault.nodes, "validator")}
        spans = [
            (v, polls[0]["last_good"], polls[-1]["at"] if polls[-1]["state"] == "ready" else math.inf)
            for v, polls in self.lapses
            if v in struck or not self.faults
        ]
        unseen = [fault for fault in self.faults if fault.kind in {*LIES, "cut"}]
        spans += [(v, fault.start, fault.end) for fault in unseen for v in indexes(fault.nodes, "validator")]
        found = []
        for start, end in itertools.pairwise(sorted({edge for span in spans for edge in span[1:]})):
            if len({v for v, low, high in spans if low <= start < high}) > self.quorum.beta:
                found.append((found.pop()[0] if found and found[-1][1] == start else start, end))
        return found

    @cached_property
    def timed(self) -> list[tuple[str, int, float]]:
        """What met no outage, when it was due, and how long it took."""
        waits = [(sent["payment"].id[:12], sent["due"], took) for sent, took in liveness.latencies(self)]
        waits += [(" ".join(c["arguments"][:1] + c["arguments"][8:]), c["asked"], t) for c, t in wallets.timed(self)]
        outages = self.outages()
        return [wait for wait in waits if not any(start - liveness.LIMIT <= wait[1] <= end for start, end in outages)]


share(
    Sample,
    finality.a_reader_only_narrows,
    finality.an_archive_knows_all_below_its_past_perfect,
    finality.an_archive_takes_nothing_back,
    finality.every_proof_holds_and_answers_the_question,
    finality.every_timestamp_lies_in_every_range,
    finality.no_two_observers_order_payments_differently,
    finality.nothing_appears_below_past_perfect,
    finality.past_perfect_keeps_up,
    liveness.every_honest_payment_confirms,
    liveness.received_money_can_be_spent_within_a_second,
    money.a_bank_takes_nothing_back,
    money.a_till_shows_only_real_payments_and_each_once,
    money.a_wallet_pays_each_bill_once,
    money.no_money_is_confirmed_twice,
    money.nothing_hopeless_is_confirmed,
    money.nothing_is_both_dead_and_confirmed,
    money.refusals_are_true_and_say_whether_to_retry,
    money.the_loads_tills_show_what_its_payers_paid,
    validators.evidence_verifies_and_names_only_liars,
    validators.nothing_is_stamped_into_a_gap,
    validators.whoever_forks_is_caught,
)


def _certainly_away(polls: list[dict], planned: list[tuple[int, float]]):
    """From the end of one poll that was refused or unanswered, to the beginning of a later one.

    Silence counts only within `planned`, since a validator whose line is full is silent too, and votes all the while.
    """

    def is_away(poll: dict) -> bool:
        is_planned = any(start <= poll["asked"] <= end for start, end in planned)
        return poll["state"] == "refused" or (poll["state"] == "silent" and is_planned)

    for away, run in itertools.groupby(polls, is_away):
        run = list(run)
        start, end = run[0]["at"] + CLOCKS_DIFFER, run[-1]["asked"] - CLOCKS_DIFFER
        if away and start < end:
            yield {"start": start, "end": end}


def _the_wallets(h: Sample) -> list[Payment]:
    payers = {event["payer"] for event in h.events["wallets"]}
    return [lookup["payment"] for lookup in h.events["lookup"] if str(lookup["payment"].payer) in payers]


def _confirmed_by(events: list[dict]) -> set[str]:
    return {event["id"] for event in events if event["event"] == "confirmed"}


@check("B2 B20 D9", STUCK)
def every_reader_and_archive_ends_with_every_confirmed_payment(h: Sample):
    for name, events in h.readers.items():
        yield from (f"{name} lacks {id}, of {h.timings[id][0][0]}" for id in h.timings.keys() - _confirmed_by(events))
    for lookup in h.events["lookup"]:
        payment, state = lookup["payment"], lookup["body"].get("state")
        if lookup.get("last") and h.confirmed.get(payment.id) == payment and state != "confirmed":
            yield f"archive-{lookup['archive']} ends with {state} for {payment.id}"


@check("B1")
def what_is_called_confirmed_has_a_quorum(h: Sample):
    for event in h.events["votes"]:
        voters = {vote["validator"] for vote in event["body"].get("votes", [])} | h.liars
        if event["id"] in h.timings and event["id"] not in h.confirmed and len(voters) < h.quorum.alpha:
            yield f"{h.timings[event['id']][0][0]} confirmed {event['id']}, which has at most {len(voters)} votes"


@check("B5")
def nobody_elses_payment_appears_below_past_perfect(h: Sample):
    for name, events in h.readers.items():
        past_perfect, when_seen = 0, {}
        for event in events:
            if event["event"] == "past_perfect":
                past_perfect = max(past_perfect, event["timestamp"])
            elif "id" in event:
                when_seen.setdefault(event["id"], past_perfect)
        for id, reports in h.timings.items():
            if (earliest := min(timing.timestamp for _, timing in reports)) < when_seen.get(id, past_perfect):
                yield f"{name} reported {when_seen.get(id, past_perfect)} without listing {id}, dated {earliest}"


@check("B6 B15", SLOW)
def with_at_most_f_down_a_payment_takes_a_second_at_most(h: Sample):
    for what, due, latency in h.timed:
        if liveness.LIMIT < latency < math.inf:
            yield f"{what} took {latency // 1000} ms {liveness.circumstances(h, due)}"


@check("B18 D16", STUCK)
def the_recording_is_whole(h: Sample):
    if h.events["out of patience"] or not h.events["finished"]:
        yield "the customers did not finish"
    ended = {f"reader-{event['name']}" for event in h.events["read"] if event["code"] is None}
    yield from (f"{name} quit, or did not catch up" for name in h.readers.keys() - ended)
    yield from (f"validator {v} was not ready at the end" for v, polls in h.lapses if polls[-1]["state"] != "ready")
    away = {validator for validator, _, _ in validators.absences(h)}
    yield from (f"validator {v} was not seen away" for v in h.validators_in(*ABSENT) - away)
    for cut in (fault for fault in h.faults if fault.kind == "cut"):
        during = [(v, vote) for v in indexes(cut.nodes, "validator") for vote, _, _ in h.votes.get(v, [])]
        voters = {v for v, vote in during if cut.start + SECOND < vote.timestamp < cut.end - SECOND}
        yield from (f"validator {v} voted while it should have been cut off" for v in voters)
    yield from (f"{event['what']} broke or overran: {event['error']}" for event in h.events["broken"])
    if not (away or h.faults or _at_the_peak(h)):
        yield "nothing went wrong, so the record shows little"


@check("D32", STUCK)
def the_wallet_pays_and_the_till_shows_every_bill(h: Sample):
    bills = {command["bill"] for command in h.events["command"] if "bill" in command}
    shown = {bytes.fromhex(line["reference"]).decode() for line in h.till}
    yield from (f"the till lacks {bill}" for bill in bills - shown or ["every bill"] * (not bills))


@check("B8 D10")
def no_validator_signs_a_lower_number_or_time(h: Sample):
    """A vote that was in hand before a payment had been signed comes before every vote for that payment."""
    signed = {payment.id: payment.issued_at for payment in _the_wallets(h)}
    for sent in h.events["sent"]:
        signed.setdefault(sent["payment"].id, sent["at"])
    for validator, votes in h.votes.items():
        for (one, *_), (later, *_) in itertools.pairwise(sorted(votes)):
            if later.timestamp < one.timestamp or (one.sequence == later.sequence and one.timestamp != later.timestamp):
                yield f"validator {validator} signed {one[:2]} and {later[:2]}"
        highest = -1
        seen = [(at, True, vote.sequence) for vote, _, at in votes]
        for _, in_hand, sequence in sorted(seen + [(signed[id], False, vote.sequence) for vote, id, _ in votes]):
            if in_hand:
                highest = max(highest, sequence)
            elif sequence <= highest:
                yield f"validator {validator} voted at {sequence} after it had given out {highest}"


@check("B8 B19 D10")
def no_honest_validator_votes_twice_or_for_rivals(h: Sample):
    """It dates a payment once, and gives rivals no yeses in one round. The archives' votes count too."""
    dates: dict[tuple[str, int], set[int]] = defaultdict(set)
    yeses: dict[str, set[tuple[int, int]]] = defaultdict(set)
    for validator, votes in h.votes.items():
        for vote, id, _ in votes:
            dates[id, validator].add(vote.first_yes)
            yeses[id].add((validator, vote.round))
    valid = {sent["payment"] for sent in h.events["sent"] if sent["payment"].is_valid(h.network)}
    for endorsement in h.archived:
        yeses[endorsement.payment.id] |= {(v, vote.round) for v, vote in endorsement.votes.items() if v in h.honest}
    for event in h.events["votes"]:
        for vote in (vote for vote in event["body"].get("votes", []) if vote["validator"] not in h.liars):
            dates[event["id"], vote["validator"]].add(vote["timestamp"])
    yield from (f"validator {v} dates {id} at {sorted(times)}" for (id, v), times in dates.items() if len(times) > 1)
    for one, other in ((one.id, other.id) for one, other in rival_pairs(valid)):
        if both := yeses[one] & yeses[other]:
            yield f"these validators and rounds have yeses for the rivals {one} and {other}: {sorted(both)}"


@check("B8 B11 D10")
def each_copied_log_is_one_signed_chain_with_every_vote_given_out(h: Sample):
    if not any(h.export.logs):
        yield "no log was copied"
    for validator, log in enumerate(h.export.logs):
        previous, time = bytes(32), 0
        for sequence, record in enumerate(log if validator in h.honest else []):
            seal = record.seal
            if (*seal[:2], seal.previous) != (validator, sequence, previous) or not record.holds(h.network):
                yield f"validator {validator} breaks its chain at {sequence}"
            elif seal.timestamp < time:
                yield f"validator {validator} goes back in time at {sequence}"
            previous, time = seal.hash(h.network), seal.timestamp
        for vote, id, _ in h.votes.get(validator, []) if log else []:
            found = log[vote.sequence : vote.sequence + 1]
            if not any(seal.timestamp == vote.timestamp and vote.stamp in stamps for seal, stamps in found):
                yield f"validator {validator}'s log lacks its vote at {vote.sequence} for {id}"


def _audits_of(h: Sample, cut: dict) -> list[dict]:
    return [it for it in h.commands("cut") if it["auditor"] in h.cuts and h.cuts[it["auditor"]][0] == cut]


@check("B11 D24", STUCK)
def every_reader_audited_a_cut_from_two_sources(h: Sample):
    yield from (f"{' '.join(c['arguments'])}: {c['error']}" for c in h.commands("cut") if c["code"])
    yield from (f"{name} made no audit" for name in h.readers if name.removeprefix("reader-") not in h.cuts)
    for name, (cut, _) in h.cuts.items():
        sources = {it["arguments"][it["arguments"].index("--from") + 1] for it in _audits_of(h, cut) if it["lines"]}
        if len(sources) < 2:
            yield f"{name}'s cut was audited only from {sorted(sources)}"


@check("B11 D24")
def a_cut_has_one_digest_and_every_vote_under_it(h: Sample):
    for name, (cut, rows) in h.cuts.items():
        if len({line["digest"] for audit in _audits_of(h, cut) for line in audit["lines"]}) > 1:
            yield f"{name}'s cut has two digests"
        lengths, counted, known = cut_lengths(cut), {row["id"]: row["votes"] for row in rows}, defaultdict(set)
        for validator, votes in h.votes.items():
            for vote, id, _ in votes:
                if vote.sequence < lengths[validator] and id.startswith(PREFIX.hex()):
                    known[id].add(validator)
        for id in (id for id, voters in known.items() if len(voters) > counted.get(id, 0)):
            yield f"{name}'s audit has {counted.get(id, 0)} votes for {id}, and its cut at least {len(known[id])}"
        for row in rows:
            # Yeses of different rounds can add up to a quorum's number without confirming it.
            has_enough = row["votes"] >= h.quorum.alpha
            if not has_enough if row["state"] == "confirmed" else has_enough and not row["round"]:
                yield f"{name}'s audit calls {row['id']} {row['state']} with {row['votes']} votes"


@check("B10 D13")
def every_absence_is_shown_as_a_gap_and_has_no_vote_in_it(h: Sample):
    shown = {name: defaultdict(list) for name in h.readers}
    for name, events in h.readers.items():
        for event in (event for event in events if event["event"] == "gap"):
            shown[name][event["validator"]].append((event["from"], event["to"]))
    for validator, start, end in validators.absences(h):
        gaps = {name: own[validator] for name, own in shown.items()}
        if log := h.export.logs[validator]:
            gaps["its signed log"] = [seal.gap for seal, _ in log if seal.gap]
        for name, own in gaps.items():
            if not validators.covered(own, start, end):
                yield f"{name} shows no gap of validator {validator} for {start}..{end}"
    for validator, votes in h.votes.items():
        for low, high in {gap for own in shown.values() for gap in own[validator]}:
            yield from (
                f"validator {validator} voted for {id} in a gap" for v, id, _ in votes if low < v.timestamp < high
            )


@check("B6 B15 D40", SLOW)
def the_loads_payments_take_a_second_and_its_backlog_drains(h: Sample):
    """By the lab's report, which has only each second's slowest."""
    outages = h.outages()
    for report in h.background:
        for second in (second for second in report["seconds"] if second["max_ms"]):
            due, took = report["start"] + second["at_s"] * SECOND, second["max_ms"] * 1000
            met = [(start, end) for start, end in outages if start - 2 * SECOND <= due]
            is_backlog = met and due <= met[-1][1]
            if took > liveness.LIMIT and not (is_backlog and due + took <= liveness.drained(met)):
                yield f"one took {second['max_ms']:.0f} ms {liveness.circumstances(h, due)}"


def _at_the_peak(h: Sample) -> list[dict]:
    """The lab's report, if the run had the size of B12 and never more than f out."""
    large = (it for it in h.background if it["scenario"]["rate"] >= 120_000 and it.get("tills", 0) >= 60_000)
    return [report for report in large if h.quorum.n >= 150 and not h.outages()]


@check("B12", SLOW)
def at_the_peak_payers_and_tills_wait_300_ms(h: Sample):
    for report in _at_the_peak(h):
        yield from (f"{it} is {report[it]}" for it in ("p99_ms", "till_p99_ms") if (report[it] or math.inf) > 300)


@check("E2 B20 D25 D27", STUCK)
def the_banks_end_with_the_balances_that_the_payments_give(h: Sample):
    paid = [it["payment"] for it in h.events["lookup"] if it["body"].get("state") == "confirmed"]
    due = balances(h.events["deposit"], [*paid, *h.confirmed.values()])
    for it in h.events["bank"]:
        if it.get("last") and it["status"] == 200 and it["body"]["balance"] != str(due[it["account"]]):
            yield f"{it['account']} ends with {it['body']['balance']}, and should have {due[it['account']]}"
        if it.get("forbidden") and it["status"] == 200:
            yield f"{it['account']} took a changed or unauthorised deposit"
    yield from (f"the lab's books: {it['books']}" for it in h.background if it.get("banks") and not it["books_balance"])


@check("E1", STUCK)
def no_double_spend_is_left_pending(h: Sample):
    """Unless it never had a yes, as when gateways turned it away in an outage. An archive calls that pending too."""
    stamped = {event.get("id") for events in h.readers.values() for event in events}
    stamped |= {it["payment"].id for it in h.events["lookup"] if it["body"].get("votes") != 0 and "state" in it["body"]}
    calm = max((end for _, end in h.outages()), default=0) + liveness.RECOVERY
    due = {sent["payment"]: max(calm, sent["at"]) + ENDS_WITHIN for sent in h.events["sent"] if sent["kind"] == "rival"}
    for it in (it for it in h.events["lookup"] if it.get("last") and it["body"].get("state") == "pending"):
        if (
            it["asked"] > due.get(it["payment"], math.inf)
            and it["payment"].id in stamped
            and not it["payment"].is_cancel
        ):
            yield f"archive-{it['archive']} ends with {it['payment'].id} pending"


@check("E1", SLOW)
def the_loads_double_spends_end_in_five_seconds_or_with_the_backlog(h: Sample):
    """The lab's report has only the longest wait, so that is given the most that outages could excuse."""
    outages = h.outages()
    limit = ENDS_WITHIN + (liveness.drained(outages) - outages[0][0] if outages else 0)
    for endings in (report["check"]["endings"] for report in h.background if report["check"]):
        if endings["unended"]:
            yield f"the lab saw no end of {endings['unended']}"
        if (longest := endings["double_spends"]["max_ms"]) * 1000 > limit:
            yield f"one took {longest:.0f} ms, where {limit / 1000:.0f} are allowed"


def _timed_while_paused(h: Sample) -> int:
    """It is few or none if others stalled meanwhile, so that more than f were out."""
    pauses = [fault for fault in h.faults if fault.kind == "pause"]
    return sum(any(pause.start <= due < pause.end for pause in pauses) for _, due, _ in h.timed)


def tried(h: Sample) -> list[str]:
    conditions = {
        "B1 B2 B3 B4 B5 B8 B11 B14 D1 D2 D3 D5 D6 D7 D12 D24 D32 D43 E1": True,
        "B6": h.timed,
        "B7 D40": h.outages(),
        "B12": any(report["scenario"].get("payers", 0) >= 14_000_000 for report in _at_the_peak(h)),
        "D25 D27 D29 E2": h.events["emptying"],
        "B9": h.validators_in("equivocate"),
        "B10 B18 D13": validators.absences(h),
        "B15": _timed_while_paused(h) and h.validators_in("skew"),
        "B19": h.validators_in("old_disk", "empty_disk"),
        "B20 D10": h.validators_in("old_disk", "empty_disk", "power_loss"),
        "D16": h.validators_in("kill", "power_loss"),
    }
    return [promise for promises, holds in conditions.items() if holds for promise in promises.split()]


def figures(h: Sample) -> dict:
    zero, timed = h.events["started"][0]["at"], sorted(latency for *_, latency in h.timed)
    absences = validators.absences(h)
    gone, back = min((a[1] for a in absences), default=0), max((a[2] for a in absences), default=math.inf)
    held = [(answer["at"], answer["proof"]) for answer in h.answers if isinstance(answer.get("proof"), Endorsement)]
    before = {receipt.payment for at, receipt in held if at < gone}
    after = [sent["payment"] for sent in h.events["sent"] if sent["at"] > back]
    return {
        "sent": len(h.events["sent"]),
        "confirmed": len(h.confirmed),
        "others_sampled": len(h.timings.keys() - {sent["payment"].id for sent in h.events["sent"]}),
        "proofs": sum("proof" in answer for answer in h.answers),
        "votes": sum(map(len, h.votes.values())),
        "seals_copied": sum(map(len, h.export.logs)),
        "seen_away": len({validator for validator, _, _ in absences}),
        "more_than_f_s": [[round((edge - zero) / SECOND, 1) for edge in outage] for outage in h.outages()],
        "rivals_after_return": sum(any(map(payment.is_rival, before)) for payment in after),
        "accused": len(validators.accused(h)),
        "evidence_files": len(h.evidence),
        "audited": [line["confirmed"] for command in h.commands("cut") for line in command["lines"]],
        "audits_s": [round((command["at"] - command["asked"]) / SECOND, 1) for command in h.commands("cut")],
        "slowest_credit_ms": max((it["at"] - it["paid"] for it in h.events["spendable"]), default=0) // 1000,
        "bills": len(h.till),
        "wallets_slowest_ms": max((took for what, _, took in h.timed if what.startswith("pay")), default=0) // 1000,
        "readers_ended_s": [round(event.get("took", 0) / SECOND, 1) for event in h.events["read"]],
        "timed": len(timed),
        "timed_while_paused": _timed_while_paused(h),
        "median_ms": round(timed[len(timed) // 2] / 1000, 0) if timed else None,
        "slowest_ms": round(timed[-1] / 1000, 0) if timed else None,
        "slowest_of_all_ms": round(max((latency for _, latency in liveness.latencies(h)), default=0) / 1000, 0),
        "recorder_late_ms": max((load["at"] - load["due"] for load in h.events["load"]), default=0) // 1000,
    }
