"""The runs that machines.py can make. Each is written for any number of validators, of which `f` may fail.

A scenario is asked for by its name, with any of `Scenario`'s fields after commas: `frozen,rate=90000`. A list takes
one more item each time, as in `reference,set=validator.tuning.seal_interval_ms=10`.
"""

from dataclasses import dataclass, field

FLOODS = """forged-links forged-churn forged-http forged-bundles forged-listed replays replays-http scraps status deaf
old-bodies rewinds handshakes idle""".split()


@dataclass
class Scenario:
    """One run: the network, the load, and what goes wrong."""

    name: str
    validators: int
    gateways: int
    rate: float = 120_000
    seconds: float = 30
    #: The history keeps about this many honest payments in full.
    kept: int = 30_000
    #: From when the network is ready to when the load starts. The shards connect and sign meanwhile.
    lead_s: float = 4
    #: How far ahead of the load the shards sign.
    signed_s: float = 20
    #: How long the shards wait for receipts after the last payment.
    patience_s: float = 20
    #: The folder of `tallyline` and `tallyline-lab`, and the gateways' machines, if not the usual ones.
    programs: str = ""
    gateway_hosts: str = ""
    flood: str = ""
    #: Milliseconds by which the machines of the first `f` validators really step their clocks, half each way.
    step_ms: int = 0
    #: Further options for `tallyline-lab load` and `host`, and settings for `plan`.
    load: list = field(default_factory=list)
    host: list = field(default_factory=list)
    set: list = field(default_factory=lambda: ["validator.retention_s=10"])
    faults: list = field(default_factory=list)

    @property
    def f(self):
        return (self.validators - 1) // 5


#: When most faults strike, and for how long.
AT_S, FOR_S = 10, 10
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
    shapes = {
        "steady": {},
        "trickle": {"rate": 20},
        "burst": {"load": ["--shape=burst"]},
        "hot-payer": {"load": ["--shape=hot-payer", "--hot-percent=5"]},
        "hot-merchant": {"load": ["--shape=hot-merchant"]},
        "hot-gateway": {"load": hot_gateway},
        "gateways-150": {"gateways": 150},
        **{f"flood-{kind}": {"flood": kind} for kind in FLOODS},
    }
    return {
        **{name: {"seconds": 15, **changes} for name, changes in shapes.items()},
        "reference": {"seconds": 120},
        "new-payers": {"seconds": 120, "load": ["--shape=new-payers"]},
        # 14 million accounts, and then 72 million payments missed. It needs a layout with no archive, or a large disk.
        "long-outage": {"seconds": 760, "load": ["--shape=in-turn"], "faults": [fault("kill", [0], 120, 600)]},
        "frozen": {
            "seconds": 60,
            "host": skews(n, f),
            "faults": [
                fault("pause", nearest, 15, 30),
                fault("kill_entry_point", (), 30, None, entry_points=[min(3, gateways - 1)]),
            ],
        },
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
        kind = Scenario.__annotations__[key]
        setattr(scenario, key, [*getattr(scenario, key), value] if kind is list else kind(value))
    return scenario
