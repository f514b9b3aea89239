"""Which promises a run under heavy load puts to the test, and which its findings break."""

from ..heavy.judge import Verdict
from ..heavy.rig import indexes
from .results import Result

DISKS = ("empty_disk", "old_disk")
HISTORY_LOST = ("B2 an archive", "B11 the audit", "B11 a vote", "B11 an audit", "B11 an honest log")

# The judge names one promise for each finding. In a run that tries these others, findings that begin so break them too.
ALSO = {
    "B4": ("B3 a timestamp", "B3 an archive's"),
    "B15": ("B6 an honest payment", "B6 `pay`"),
    "B17": ("D15",),
    "B19": ("D1", "D3", "D21", "D28", "D33 a request's outcome changed"),
    "B20": (*HISTORY_LOST, "D22", "D27"),
    "B21": HISTORY_LOST,
    "D5": ("B1",),
    "D8": ("B11 the audit",),
    "D9": ("B2 a reader ends", "B5", "B14"),
    "D10": ("B8",),
    "D14": ("B3 a timestamp", "B16"),
    "D16": ("B18 a node", "B18 not ready"),
    "D19": HISTORY_LOST,
    "D20": ("B2 an archive", "B18 not ready"),
    "D26": ("B11 an audit",),
    "D35": ("D3", "B7 a wallet"),
    "D36": ("D3", "D38"),
    "D37": ("D3",),
    "D40": ("B6 an honest payment", "B7 an honest payment", "B7 a payment"),
    "E2": ("D38", "D27"),
}


def tried(v: Verdict) -> list[str]:
    """A promise is tried only if the judge had something to look at, and the fault that it is about took place."""
    looked, scenario = v.looked, v.r.scenario

    def struck(roles: str, *kinds: str) -> bool:
        return any(kind in kinds and indexes([name], *roles.split()) for name, kind, *_ in v.net.away)

    def ran(*words: str) -> bool:
        return sum(set(words) <= set(command["arguments"]) for command in v.events["command"]) > 0

    restores = sum("restore" in command["arguments"] for command in v.events["command"]) - len(v.r.accounts)
    conditions = {
        "B1 D5": looked["proofs verified"],
        "B2 B5": looked["readers' confirmations"] and looked["audited"],
        "B3 B4": looked["ranges"],
        "B6": looked["timed"],
        "B7 D40": v.outages,
        "B8 D12": looked["seals"] and looked["votes found in logs"],
        "B9": struck("validator", "equivocate"),
        "B10 D13": looked["absences"],
        "B11 D8 D24 D25": looked["audited"],
        "B14": struck("reader", "pause"),
        "B15": looked["timed"] and struck("validator", "skew") and struck("validator", "pause"),
        "B16": struck("validator", "backdate"),
        "B17": looked["returns after ten minutes"],
        "B18": looked["faults"],
        "B19 B20 B21": looked["audited"] and struck("validator witness archive bank", *DISKS),
        "D1 D2 D6": looked["cheats"] and looked["audited"],
        "D3 D23 D35 D38": scenario.shops and looked["wallets' bills"],
        "D4": looked["own again"],
        "D9": struck("reader", "kill"),
        "D10": looked["votes found in logs"] and struck("validator witness", *DISKS, "power_loss"),
        "D14": struck("validator", "skew"),
        "D15": looked["returns"],
        "D16": struck("validator witness gateway archive bank", "kill"),
        "D19": looked["audited"] and any("retention_s" in setting for setting in scenario.settings),
        "D20": looked["audited"] and struck("archive", "empty_disk"),
        "D21": looked["D21 answers"] and struck("archive bank", "kill", *DISKS),
        "D22 D31": looked["D22 answers"],
        "D26": looked["statements"] > 1 and ran("settle", "--check"),
        "D27": looked["audited"] and looked["balances reconciled"],
        "D28": looked["D28 answers"] and struck("bank", *DISKS),
        "D29": looked["credits timed"],
        "D30": looked["unopened, and paid back"],
        "D32": looked["takings"],
        "D33": looked["requests"],
        "D34": looked["pay-backs and refunds"],
        "D36": looked["wallets' bills"] and restores > 0,
        "D37": looked["wallets' bills"] and (restores > 0 or "wallets" in scenario.snapshots),
        "E1": looked["endings"],
        "E2": scenario.shops and looked["wallets' bills"],
        "E3": looked["expired"],
        "D48": looked["processes weighed"],
    }
    return [promise for promises, holds in conditions.items() if holds for promise in promises.split()]


def result(name: str, verdict: Verdict) -> Result:
    found = Result(name, tried(verdict), flaw=next(iter(verdict.r.flaws), None))
    for (promise, what), cases in sorted(verdict.broken.items()):
        begins = lambda start: f"{promise} {what} ".startswith(f"{start} ")  # noqa: E731
        also = [other for other, starts in ALSO.items() if other in found.tried and any(map(begins, starts))]
        found.fail([promise, *also], f"{promise} {what}: {len(cases)}, such as {cases[0]}", "took over" in what)
    return found
