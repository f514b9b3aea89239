"""The runs that machines.py can make. Each is written for any number of validators, of which `f` may fail.

A scenario is asked for by its name, with any of `Scenario`'s fields after commas: `frozen,rate=90000`. A list takes
one more item each time, as in `reference,set=validator.retention_s=60`. `trace,trace=FILE,faults=FILE` replays any
trace with any faults; every machine needs the files. `banks=150` makes any scenario one of the whole scheme.
"""

import json
import math
from dataclasses import dataclass, field
from pathlib import Path

FLOODS = """forged-links forged-churn forged-http forged-bundles forged-listed replays replays-http scraps status deaf
old-bodies rewinds handshakes idle""".split()
LIES = {"backdate", "postdate", "equivocate", "deny", "withhold"}
RETENTION = "validator.retention_s=10"
#: All of a shard's tills and customers have one address.
SHARED_ADDRESSES = [f"{role}.http.requests_per_second=0" for role in ("gateway", "bank", "archive", "delivery")]


@dataclass
class Scenario:
    """One run: the network, the load, and what goes wrong."""

    name: str
    validators: int
    gateways: int
    rate: float = 120_000
    seconds: float = 30
    #: How many accounts may pay. In the whole scheme at the peak, each million that do take 24 s to fund.
    payers: int = 14_000_000
    #: With any banks, the whole scheme runs: they fund the accounts within `funding_s`, and so many merchants have tills.
    banks: int = 0
    tills: int = 60_000
    funding_s: float = 400
    #: The history keeps about this many honest payments in full.
    kept: int = 30_000
    #: From when the network is ready to when the load starts. The shards connect and sign meanwhile.
    lead_s: float = 2.5
    #: How far ahead of the load the shards sign.
    signed_s: float = 20
    #: How long the shards wait for receipts after the last payment.
    patience_s: float = 10
    #: How long readers and archives then get to catch up with the shards.
    catch_up_s: float = 10
    #: How much longer than usual a recorder's wallet, till, reader and early audits may take to end. It must fit within both of those.
    overtime_s: float = 0
    #: The highest rate with no fault at which p99 is under 300 ms, on these machines. Some figures are shares of it.
    capacity: float = 0
    #: When the trouble is over, and when a quorum is back. Recovery counts from the first, draining from the second.
    calm_at_s: float = 0
    quorum_at_s: float = 0
    #: For how long the last reader is frozen, from `EARLY_S`.
    reader_pause_s: float = 0
    #: A CSV file to replay, in place of the built-in load.
    trace: str = ""
    #: The folder of `tallyline` and `tallyline-lab`, and the gateways' machines, if not the usual ones.
    programs: str = ""
    gateway_hosts: str = ""
    flood: str = ""
    #: 1 for the layout's `recorders` to make a record for `python3 -m blackbox check`. Each keeps its own part.
    record: int = 0
    #: Milliseconds by which the machines of the first `f` validators really step their clocks, half each way.
    step_ms: int = 0
    #: 1 for gateways to serve HTTPS, which only the lab's own wallets can then use.
    tls: int = 0
    #: 1 for the whole scheme to have the product's own wallets and tills, on a closed network with TLS.
    real: int = 0
    #: Further options for `tallyline-lab load` and `host`, and settings for `plan`.
    load: list = field(default_factory=list)
    host: list = field(default_factory=list)
    set: list = field(default_factory=lambda: [RETENTION])
    faults: list = field(default_factory=list)

    @property
    def f(self):
        return (self.validators - 1) // 5

    @property
    def hides_votes(self):
        """Whether a receipt may have a vote that no reader can get, since a validator lies or never comes back."""
        return any(fault["kind"] in LIES or fault.get("for_s") is None for fault in self.faults)

    @property
    def limit_s(self):
        """By this long after the start, whatever is still running is killed."""
        return self.seconds + self.patience_s + self.catch_up_s + 4 * SAVING_S + TILLS_S * bool(self.banks)


#: When most faults strike, and for how long. Where the recovery is what counts, they strike early.
AT_S, FOR_S, EARLY_S = 10, 10, 5
#: How long a shard or a reader gets to save its figures.
SAVING_S = 5
#: How much longer a shard may wait for its tills than for its receipts.
TILLS_S = 30
#: How long the last statement and the reading of every balance may take.
BOOKS_S = 120
#: A shard reads a trace through before it signs, at about this many rows a second.
TRACE_ROWS_A_SECOND = 1_500_000
MISCHIEF = ["--mischief-percent=1"]
#: Each rival comes after the faults have ended, when its first payment came before they began.
RIVAL_AFTER_S = 20


def fault(kind, validators=(), at_s=AT_S, for_s=FOR_S, **more):
    return {"kind": kind, "validators": list(validators), "at_s": at_s, "for_s": for_s, **more}


def skews(n, f):
    """At 150 validators, 50 to 64 are two seconds fast and 100 to 113 two seconds slow."""
    spans = ((n // 3, f - f // 2, 2000), (2 * n // 3, f // 2, -2000))
    return [f"--skew={first}..{first + count - 1}={ms}" for first, count, ms in spans if count]


def liars(f, *kinds):
    return [fault(kind, range(turn, f, len(kinds)), offset_ms=5000) for turn, kind in enumerate(kinds)]


def catalogue(n, f, gateways):
    """Every scenario, as what it changes in `Scenario`. The lowest indexes are the nearest validators."""
    nearest, everyone = range(f), list(range(n))
    # It gets 2.8 times the share of each other gateway.
    hot_gateway = ["--shape=hot-gateway", f"--hot-percent={round(180 / (gateways + 1.8))}"]
    late_rivals = {"seconds": 35, "load": [*MISCHIEF, f"--rival-after-s={RIVAL_AFTER_S}"]}
    back_s = EARLY_S + FOR_S
    outage = {
        "seconds": back_s + 15,
        "quorum_at_s": back_s,
        "calm_at_s": back_s,
        "faults": [fault("kill", range(n // 2), EARLY_S)],
    }
    # Gateways die just as they hold the most, and are back two seconds after the rebound.
    rebound = {
        **outage,
        "seconds": back_s + 18,
        "calm_at_s": back_s + 3,
        "load": [f"--copies={EARLY_S}..{back_s}=80", f"--scale={back_s}..{back_s + 3}=1.5"],
        "faults": [*outage["faults"], fault("kill_entry_point", (), back_s, 5, entry_points=list(range(1, gateways, 4)))],
    }
    leap = {"seconds": back_s + 2, "load": [f"--scale=0..{EARLY_S}=0.2", "--shape=hot-pair", "--hot-percent=5"]}
    # A shard's wallets all have one address.
    unlimited = ["gateway.http.requests_per_second=0", "gateway.http.max_connections=200000"]
    wallets = {"load": ["--standalone-percent=100"], "set": [RETENTION, *unlimited]}
    # Two phases. The first one's last payments are over before the pause.
    then_paused = {"seconds": 19, "lead_s": 6, "faults": [fault("pause", nearest, 10.5, 8.5)]}

    def frozen(seconds, at_s, for_s):
        killing = fault("kill_entry_point", (), seconds // 2, None, entry_points=[min(3, gateways - 1)])
        return {"seconds": seconds, "host": skews(n, f), "faults": [fault("pause", nearest, at_s, for_s), killing]}

    # With fewer banks, the largest would have more customers than its machine has connections for.
    real = {"real": 1, "banks": 150, "seconds": 60, "lead_s": 6}
    shapes = {
        "steady": {},
        "trickle": {"rate": 20},
        "burst": {"load": ["--shape=burst"]},
        "hot-payer": {"load": ["--shape=hot-payer", "--hot-percent=5"]},
        "hot-merchant": {"load": ["--shape=hot-merchant"]},
        "hot-gateway": {"load": hot_gateway},
        "gateways-150": {"gateways": 150},
        "uneven-gateways": {"gateways": 150, "load": ["--uneven-gateways"]},
        "wallets": wallets,
        "phones": {**wallets, "tls": 1, "load": [*wallets["load"], "--connect=ahead"]},
        "twice-peak": {"rate": 240_000},
        **{f"flood-{kind}": {"flood": kind} for kind in FLOODS},
    }
    return {
        **{name: {"seconds": 15, **changes} for name, changes in shapes.items()},
        "reference": {"seconds": 120},
        "whole-scheme": {"seconds": 20, "banks": n},
        "whole-scheme-paused": {**then_paused, "banks": n},
        "real": real,
        "real-frozen": {**real, "host": skews(n, f), "faults": [fault("pause", nearest, EARLY_S, 55)]},
        "real-rebound": {**real, **rebound, "load": [f"--scale={back_s}..{back_s + 3}=1.5"], "patience_s": 60},
        # One validator is away for ten minutes, and is then needed.
        "real-lasting": {
            **real,
            "seconds": 630,
            "faults": [fault("kill", [0], 1, 600), fault("pause", range(1, f + 1), 610, 20)],
        },
        "wallets-paused": {**then_paused, **wallets},
        "trace": {"patience_s": 60, "catch_up_s": 60},
        "outage": outage,
        "rebound": rebound,
        "wallets-rebound": {**rebound, **wallets, "load": rebound["load"] + wallets["load"]},
        # At twice `capacity`.
        "overload": {"seconds": 20, "calm_at_s": 20, "lead_s": 4, "patience_s": 30},
        **{
            f"leap-{name}": {**leap, "faults": [fault(kind, nearest, EARLY_S)]}
            for name, kind in {"frozen": "pause", "killed": "kill", "cut": "cut"}.items()
        },
        "hiding-liars": {
            "seconds": 25,
            "load": MISCHIEF,
            "faults": [fault("withhold", nearest, EARLY_S), fault("equivocate", nearest, back_s, 8)],
        },
        "reader-paused": {"seconds": EARLY_S + 50, "reader_pause_s": 30},
        "new-payers": {"seconds": 120, "load": ["--shape=new-payers"]},
        # 14 million accounts, and then 72 million payments missed. It needs a layout with no archive, or a large disk.
        "long-outage": {"seconds": 760, "load": ["--shape=in-turn"], "faults": [fault("kill", [0], 120, 600)]},
        "frozen": frozen(seconds=60, at_s=15, for_s=30),
        "frozen-short": frozen(seconds=25, at_s=EARLY_S, for_s=17),
        "killed": {"faults": [fault("kill", nearest)]},
        "paused": {"faults": [fault("pause", nearest)]},
        "cut": {"faults": [fault("cut", nearest)]},
        "skewed": {"host": skews(n, f)},
        "stepped": {"step_ms": 2000},
        "liars": {"load": MISCHIEF, "faults": liars(f, "equivocate", "backdate", "postdate", "withhold")},
        "other-liars": {"load": MISCHIEF, "faults": liars(f, "withhold", "postdate")},
        "busiest-gateway": {"load": hot_gateway, "faults": [fault("kill_entry_point", entry_points=[0])]},
        "witnesses": {"faults": [fault("kill", witnesses=list(nearest))]},
        "archive": {"faults": [fault("kill", for_s=3, archives=[0])]},
        "no-quorum": {"load": MISCHIEF, "faults": [fault("kill", range(f + 2), for_s=5)]},
        "disks": {
            **late_rivals,
            "faults": [
                fault("empty_disk", nearest[::2], for_s=3),
                fault("old_disk", nearest[1::2], for_s=3, snapshot_at_s=3),
            ],
        },
        "power": {**late_rivals, "faults": [fault("power_loss", everyone, for_s=3, witnesses=everyone)]},
        # For the black box: f frozen beside wrong clocks, an outage, and a power cut of every validator and witness.
        "promises": {
            **{"seconds": 60, "banks": n, "record": 1, "load": MISCHIEF, "quorum_at_s": 41, "calm_at_s": 41},
            **{"lead_s": 6, "patience_s": 60, "catch_up_s": 400, "overtime_s": 360},
            "faults": [
                fault("skew", range(n // 2, n // 2 + f), 2, 11, offset_ms=2000),
                fault("skew", range(n - f, n), 2, 11, offset_ms=-2000),
                fault("pause", nearest, EARLY_S, 8),
                fault("kill", range(n // 2), 18, 4),
                fault("power_loss", everyone, 38, 3, witnesses=everyone),
            ],
        },
        # For faults that come from outside, such as a real partition or power cut.
        "outside": {**late_rivals, "seconds": 45},
    }


def parse(text, validators, gateways):
    """The scenario that `text` asks for, on a network of this size unless it says otherwise."""
    name, *options = text.split(",")
    options = [option.split("=", 1) for option in options]
    sized = Scenario(name, int(dict(options).get("validators", validators)), gateways)
    known = catalogue(sized.validators, sized.f, int(dict(options).get("gateways", gateways)))
    if name not in known:
        raise SystemExit(f"no scenario `{name}`; there are: {' '.join(known)}")
    scenario = Scenario(**{**vars(sized), **known[name]})
    for key, value in options:
        if (kind := Scenario.__annotations__.get(key)) is None:
            raise SystemExit(f"{text}: a scenario has no `{key}`")
        items = json.loads(Path(value).read_text()) if key == "faults" else [value]
        setattr(scenario, key, [*getattr(scenario, key), *items] if kind is list else kind(value))
    if scenario.real and not scenario.banks:
        raise SystemExit(f"{text}: real clients need `banks`")
    scenario.set = SHARED_ADDRESSES * bool(scenario.banks and not scenario.real) + scenario.set
    # The last setting of a key wins.
    scenario.set = list({setting.split("=")[0]: setting for setting in scenario.set}.values())
    if name == "trace":
        fit_to_trace(scenario)
    if scenario.banks:
        scenario.catch_up_s = max(scenario.catch_up_s, BOOKS_S)
    if name == "overload":
        scenario.rate = 2 * scenario.capacity
    if not scenario.rate:
        raise SystemExit(f"{text}: this needs a `capacity`")
    return scenario


def fit_to_trace(scenario):
    """Takes the length and the mean rate from the trace, and waits for faults that end up to a minute after it."""
    if not scenario.trace:
        raise SystemExit("write it as trace,trace=FILE or trace,trace=FILE,faults=FILE")
    with open(scenario.trace, "rb") as file:
        rows = sum(block.count(b"\n") for block in iter(lambda: file.read(1 << 20), b""))
        file.seek(max(0, file.tell() - 4096))
        last_us = int(file.read().strip().splitlines()[-1].split(b",")[0])
    scenario.seconds = math.floor(last_us / 1e6) + 1
    scenario.rate = rows / scenario.seconds
    scenario.lead_s += rows / TRACE_ROWS_A_SECOND
    ends = [fault["at_s"] + (fault.get("for_s") or 0) for fault in scenario.faults]
    last_end = max((end for end in ends if end <= scenario.seconds + 60), default=0)
    scenario.calm_at_s = scenario.calm_at_s or last_end
    scenario.patience_s += max(0, last_end - scenario.seconds)
