"""Which promises the record of a light run puts to the test, and its figures."""

from . import endings, liveness, validators, wallets
from .history import History

EVERY_RECORD = "B1 B2 B3 B4 B5 B6 B8 B11 D1 D2 D5 D6 D7 D8 D12 D23 D24 D25 D26 D27 D29 D32 D43 D47 E1 E3"


def tried(h: History) -> list[str]:
    return EVERY_RECORD.split() + h.declared() + ["E5", "D64"] * h.network.is_closed


def figures(h: History) -> dict:
    outages = liveness.outages(h)

    def met_no_outage(due: int) -> bool:
        return not any(start - liveness.LIMIT <= due <= end for start, end in outages)

    timed = sorted(latency for sent, latency in liveness.latencies(h) if met_no_outage(sent["due"]))
    commands = [took for command, took in wallets.timed(h) if met_no_outage(command["asked"])]
    return {
        "sent": len(h.events["sent"]),
        "confirmed_in_log": len(h.ledger.confirmed),
        "dead_in_log": sum(map(h.ledger.is_dead, h.ledger.payments)),
        "proofs": sum("proof" in answer for answer in h.answers),
        "seals": sum(map(len, h.export.logs)),
        "statements": len(h.statements),
        "accused": sorted(validators.accused(h)),
        "handed_in_needlessly": sum(map(h.honest_logs_suffice, {event["id"] for event in h.events["handed in"]})),
        "shed": sum(answer["body"].get("code") == "busy" for answer in h.events["answer"]),
        "timed": len(timed),
        "median_ms": round(timed[len(timed) // 2] / 1000, 0) if timed else None,
        "slowest_ms": round(timed[-1] / 1000, 0) if timed else None,
        "wallets_slowest_ms": max(commands) // 1000 if commands else None,
        "in_later_rounds": len(ends := endings.times_to_end(h)),
        "their_median_and_slowest_ms": [took // 1000 for took in ends[len(ends) // 2 :][:1] + ends[-1:]],
        "load_average": round(max((load["average"] for load in h.events["load"]), default=0)),
    }
