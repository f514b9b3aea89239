"""The checks of a heavy run's record, and which promises it puts to the test."""

from typing import Any

from ...journal import SECOND, indexes
from .. import manners, money, validators
from ..registry import share
from . import books, endings, limits, logs, payments, readers, shops  # noqa: F401 (their checks)
from .view import Bulk

DISKS = ("empty_disk", "old_disk")

share(
    Bulk,
    manners.nothing_panics,
    money.the_loads_tills_show_what_its_payers_paid,
    validators.evidence_verifies_and_names_only_liars,
    validators.whoever_forks_is_caught,
)


def tried(h: Bulk) -> list[str]:
    """A promise is tried only if the judge had something to look at, and the fault that it is about took place."""
    scenario, is_timed, bills = h.scenario, bool(limits.waits(h, timed=True)), h.log and shops.paid(h)

    def struck(roles: str, *kinds: str) -> bool:
        return any(fault.kind in kinds and indexes(fault.nodes, *roles.split()) for fault in h.faults)

    has_restored = sum("restore" in command["arguments"] for command in h.events["command"]) > len(h.accounts)
    conditions = {
        "B1 D5": any(receipt for _, receipt in h.own),
        "B2 B5": h.log and any(listing.first for listing in h.listings.values()),
        "B3 B4": h.ranges,
        "B6": is_timed,
        "B7 D40": h.no_quorum,
        "B8 D12": any(h.logs.values()) and logs.given(h),
        "B9": struck("validator", "equivocate"),
        "B10 D13": any(start < end for _, start, end in logs.absences(h)),
        "B11 D8 D24 D25": h.log,
        "B14": struck("reader", "pause"),
        "B15": is_timed and struck("validator", "skew") and struck("validator", "pause"),
        "B16": struck("validator", "backdate"),
        "B17": any(fault.returned - fault.start >= 600 * SECOND for _, fault in logs.returns(h)),
        "B18": h.faults,
        "B19 B20 B21": h.log and struck("validator witness archive bank", *DISKS),
        "D1 D2 D6": h.log and (h.cheats or h.fleet.hopeless),
        "D3 D23 D35 D38 E2": scenario["shops"] and bills,
        "D4": any(event["kind"] == "again" for event in h.events["own"]),
        "D9": struck("reader", "kill"),
        "D10": logs.given(h) and struck("validator witness", *DISKS, "power_loss"),
        "D14": struck("validator", "skew"),
        "D15": any(logs.returns(h)),
        "D16": struck("validator witness gateway archive bank", "kill"),
        "D19": h.log and any("retention_s" in setting for setting in scenario["settings"]),
        "D20": h.log and struck("archive", "empty_disk"),
        "D21": any(books.archives_answers(h)) and struck("archive bank", "kill", *DISKS),
        "D22 D31": any(books.posted_answers(h)),
        "D26": len(h.statements) > 1 and h.commands("check"),
        "D27": h.log and h.events["standing"],
        "D28": any(books.banks_answers(h)) and struck("bank", *DISKS),
        "D29": any(limits.credits(h)),
        "D30": any(backs for _, backs in books.strays(h)),
        "D32": h.log and h.events["taking"],
        "D33": shops.outcomes(h),
        "D34": bills and shops.pay_backs(h),
        "D36": bills and has_restored,
        "D37": bills and (has_restored or "wallets" in scenario["snapshots"]),
        "D48": limits.weights(h),
        "E1": endings.owed(h),
        "E3": h.fleet.expired,
    }
    return [promise for promises, holds in conditions.items() if holds for promise in promises.split()]


def figures(h: Bulk) -> dict[str, Any]:
    timed, report = sorted(took // 1000 for took, _ in limits.waits(h, timed=True)), h.background[0]
    samples = [event["stolen"] for event in h.events["load"] if event["at"] < h.until]
    stolen, ticks = (last - first for first, last in zip(samples[0], samples[-1]))
    found = {
        "sent": len(h.fleet.lives),
        "confirmed_in_log": len(h.log),
        "proofs": sum(bool(receipt) for _, receipt in h.own),
        "seals": sum(map(len, h.logs.values())),
        "statements": len(h.statements),
        "balances": len(h.events["standing"]),
        "wallets_payments": len(shops.paid(h)),
        "takings": len(h.events["taking"]),
        "accused": sorted(validators.accused(h)),
        "in_later_rounds": len(h.fleet.in_later_rounds | h.audited.in_later_rounds),
        "timed": len(timed),
        "p50_p99_and_slowest_ms": timed and [timed[int(share * (len(timed) - 1))] for share in (0.5, 0.99, 1)],
        "more_than_f_out": h.no_quorum and [h.when(h.no_quorum[0][0]), h.when(h.no_quorum[-1][1])],
        "packets_lost": sum(event["count"] for event in h.events["packets lost"]),
        "mib_earlier_and_later": limits.weights(h),
        "generator_late_ms": report["fleet_lateness"]["max_ms"],
        "load_average": round(max(event["average"] for event in h.events["load"])),
        "stolen_percent": round(100 * stolen / max(1, ticks)),
    }
    found |= {name: report.get(name) for name in ("tills", "till_payments", "till_p99_ms", "credit_p99_ms")}
    return {name: figure for name, figure in found.items() if figure}
