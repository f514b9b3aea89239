"""The local runs. With 11 validators f = 2 and 9 make a quorum; with 6, f = 1 and 5 do."""

import random
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

from ..journal import SECOND, liars
from ..rig import Rig, amending, faults, free_ports, lines, mirrors, planned, privacy, pruning
from ..rig import disks as bad
from . import amendments, hole_fills

VALIDATORS = 11
FEW = 6
# After more than f were down, what was held up has 5 s to confirm. This leaves time to see it.
RECOVER_S = 7
HOST_HEAD_START_S = 10
# Payments a second in `overload`, and for how long validators remember their votes: as long as they do at the peak.
CAPACITY, MEMORY_S = 800, 20
FLOODS = ["forged-links", "forged-churn", "forged-http", "forged-bundles", "forged-listed", "replays", "replays-http"]
FLOODS += ["scraps", "status", "deaf", "old-bodies", "rewinds", "handshakes", "idle"]


@dataclass
class Scenario:
    seconds: int
    faults: Callable[[Rig], None]
    start: Callable[[Rig], None] = lambda rig: rig.start_devnet(VALIDATORS)
    background_rate: int = 300
    extras: tuple[str, ...] = ()
    # Harm that the network does not recover from, done once the recording is over.
    afterwards: Callable[[Rig], None] = lambda rig: None
    # Validators that may give a vote which is in no log.
    suspects: tuple[int, ...] = ()
    is_closed: bool = False
    tries: str = ""


def crashes(rig: Rig) -> None:
    named = rig.named
    time.sleep(2)
    faults.kill(rig, named("validator", 0, 1) + named("gateway", 0), 3)
    faults.pause(rig, named("validator", 2, 3) + named("gateway", 1) + named("archive", 0), 3)
    faults.kill(rig, named("witness", 4) + named("bank") + named("archive", 1), 2)
    faults.pause(rig, named("witness", 5, 6) + named("bank", 1), 2)
    time.sleep(1)
    faults.kill(rig, named("validator", 0, 2, 4, 6, 8), 3, "kill more than f")
    time.sleep(RECOVER_S)
    faults.kill(rig, list(rig.nodes.values()), 1, "kill everything")
    time.sleep(RECOVER_S)
    faults.split_gateways(rig, 3)


def disks(rig: Rig) -> None:
    named = rig.named
    old = named("validator", 2) + named("witness", 3) + named("archive", 1) + named("bank", 1)
    time.sleep(3)
    rig.snapshot(old)
    rig.snapshot(named("validator", 10) + named("witness", 10))
    faults.lie_to_bank(rig, *named("bank", 0), *named("archive", 1))
    time.sleep(2)
    faults.wipe(rig, named("validator", 0) + named("witness", 1) + named("archive", 0))
    time.sleep(2)
    faults.roll_back(rig, old)
    time.sleep(2)
    faults.wipe(rig, named("witness", 0) + named("validator", 1) + named("bank"))
    time.sleep(1)
    faults.second_copy(rig, *named("validator", 5), *named("gateway", 1), 3)
    time.sleep(1)
    faults.wipe(rig, named("validator", *range(9)) + named("archive") + named("bank"))
    time.sleep(RECOVER_S)
    faults.roll_back_both(rig, *named("validator", 10), *named("witness", 10))
    faults.kill(rig, named("validator", 9), 2)


def start_rationed(rig: Rig) -> None:
    rig.start_devnet(FEW)
    faults.ration(rig, CAPACITY, MEMORY_S)


def overload(rig: Rig) -> None:
    faults.overload(rig, CAPACITY, 20)


def start_forgetful(rig: Rig) -> None:
    """The last validator misses the first payments, and so is the only one that can stamp them when they come again."""
    rig.start_devnet(FEW)
    faults.make_forgetful(rig, rig.named("validator"))
    rig.kill(rig.named("validator", FEW - 1))


def forgetting(rig: Rig) -> None:
    named = rig.named
    faults.kill(rig, named("validator", FEW - 1), 3)
    time.sleep(2)
    faults.fail_writes(rig, *named("validator", 2))
    time.sleep(2)
    faults.fail_writes(rig, *named("witness", 3))
    time.sleep(5)
    faults.wipe(rig, named("validator", 0) + named("archive", 0))
    time.sleep(2)
    faults.wipe(rig, named("witness", 1) + named("bank", 1))
    time.sleep(2)
    faults.kill(rig, named("validator") + named("gateway"), 1, "kill more than f")
    time.sleep(RECOVER_S)
    faults.note_what_is_pruned(rig)


def start_few(rig: Rig) -> None:
    rig.start_devnet(FEW)


def failing_gateways(rig: Rig) -> None:
    """Each hangs and each dies, with a validator down."""
    for index, fault in enumerate([faults.pause, faults.pause, faults.kill, faults.kill]):
        time.sleep(2)
        fault(rig, rig.named("gateway", index % 2) + rig.named("validator", index), 3)


def start_watched(rig: Rig) -> None:
    """With all the logging that there is, and with tripwires between the validators."""
    rig.environment["TALLYLINE_LOG"] = "debug"
    rig.start_devnet(FEW)
    rig.reconfigure(rig.named("validator"), "tuning", {}, network_edits=privacy.tripwires(rig))


def bad_disks(rig: Rig) -> None:
    named = rig.named
    time.sleep(2)
    bad.damage(rig, *named("validator", 0), running=False)
    bad.damage(rig, *named("validator", 1), running=True)
    faults.wipe(rig, named("validator", 2))
    bad.fill(rig, named("validator", 2) + named("bank", 1))
    bad.fill(rig, named("witness", 3) + named("archive", 0))
    bad.damage_what_is_derived(rig, *named("archive", 1), *named("bank", 0))


def beyond_repair(rig: Rig) -> None:
    for index in (4, 5):
        bad.damage_beyond_repair(rig, *rig.named("validator", index), *rig.named("witness", index), wiped=index == 5)


def start_lonely(rig: Rig) -> None:
    rig.start_devnet(FEW)
    faults.make_forgetful(rig, rig.named("validator"), privacy.tripwires(rig))
    faults.leave_without_clients(rig, 2)


def absent_archive(rig: Rig) -> None:
    time.sleep(1)
    faults.kill(rig, rig.named("validator", 0), 1)
    pruning.keep_away(rig, rig.named("archive", 1, 2), rig.named("archive", 0), 14)
    faults.pause(rig, rig.named("validator", 1), 2.5)
    faults.note_what_is_pruned(rig)


def start_one_forgetful(rig: Rig) -> None:
    rig.start_devnet(FEW)
    faults.make_forgetful(rig, rig.named("validator", 1))


def one_forgets(rig: Rig) -> None:
    """The others keep their logs, so a reader that comes later keeps its start, and reads this one from an archive."""
    time.sleep(1)
    faults.pause(rig, rig.named("validator", 1), 2.5)
    faults.kill(rig, rig.named("validator", 2), 1)
    time.sleep(9)
    faults.note_what_is_pruned(rig, 1)


def start_intolerant(rig: Rig) -> None:
    """By default an account may have half a million holes, which is more than Python can make in time."""
    rig.start_devnet(FEW)
    rig.reconfigure(rig.named("validator"), "tuning", {"most_holes": 5000})


def start_older(rig: Rig) -> None:
    rig.start_devnet(FEW, rig.older)
    nodes = list(rig.nodes.values())
    rig.kill(nodes)
    rig.start(nodes)  # so that their exit codes can be read
    faults.make_forgetful(rig, rig.named("validator"))


def upgrade(rig: Rig) -> None:
    """As operations.md says, once the first payments are in checkpoints alone. Then the new programs stop too."""
    named = rig.named
    faults.kill(rig, named("validator", 0), 2)  # which leaves it holes
    time.sleep(10)
    faults.note_what_is_pruned(rig)
    for node in named("archive") + named("gateway"):
        faults.stop_and_start(rig, node)
    for bank in named("bank"):
        faults.stop_and_start(rig, bank, lambda bank: shutil.rmtree(f"{bank.data}/books"))
    for pair in zip(named("witness"), named("validator")):
        for node in pair:
            faults.stop_and_start(rig, node)
    faults.kill(rig, named("validator", 0), 0.5)
    faults.wipe(rig, named("validator", 1) + named("bank", 0))
    for role in ("archive", "bank", "gateway", "witness", "validator"):
        faults.stop_and_start(rig, *named(role, 1))


def bad_mirrors(rig: Rig) -> None:
    """Each copy of a bank's journal is damaged or goes back, and once it should be whole the other is lost."""
    first, second = rig.named("bank")
    time.sleep(2)
    old = mirrors.copy(rig, first)
    time.sleep(1)
    mirrors.damage(rig, first, "mirror", running=False)
    mirrors.lose(rig, first, "orders")
    mirrors.damage(rig, second, "orders", running=False)
    mirrors.lose(rig, second, "mirror")
    time.sleep(1)
    mirrors.put_back(rig, first, old)
    mirrors.lose(rig, first, "orders")
    mirrors.damage(rig, second, "mirror", running=True)


def strangers(rig: Rig) -> None:
    time.sleep(1)
    faults.call_witness(rig, *rig.named("witness", 2))
    faults.pin_another_witness(rig, *rig.named("validator", 3), 2)


def sicken(rig: Rig) -> None:
    """`status` is asked with nothing down, with a quorum left, and with none."""
    down = []
    for nodes in ([], rig.named("validator", 0) + rig.named("bank", 1), rig.named("validator", 1)):
        rig.kill(nodes)
        faults.ask_for_status(rig, down := down + nodes)


def hidden_votes(rig: Rig) -> None:
    time.sleep(2)
    faults.cut_from_gateways(rig, *rig.named("validator", FEW - 1), 6)


def old_copies(rig: Rig) -> None:
    for index in range(2):
        time.sleep(3)
        faults.kill(rig, rig.named("gateway", index) + rig.named("validator", index), 3)


def start_with_a_newcomer(rig: Rig) -> None:
    rig.start_devnet(VALIDATORS)
    amendments.prepare(rig)


def new_keys(rig: Rig) -> None:
    """Every validator in turn, the first twice, and both banks. With most of the changes, a disk is lost."""
    named, (first, second) = rig.named, rig.named("bank")
    emptied = [[], named("validator", 1), named("witness", 2), named("archive", 0), [first], [], named("archive", 1)]
    for validator, nodes in zip(named("validator") + named("validator", 0), emptied):
        time.sleep(2)
        amending.change_key(rig, validator, nodes)
    for bank, restart in ((first, partial(faults.kill, seconds=0.3)), (second, mirrors.lose_both)):
        amending.publish_bank_key(rig, bank, overlap_s=3600)
        restart(rig, [bank])
    # They start again on the founding file.
    for index in range(2):
        faults.kill(rig, named("gateway", index) + named("delivery", index), 0.3)
    amending.fetch(rig)


def busy_day(rig: Rig) -> None:
    named = rig.named
    time.sleep(3)
    faults.kill(rig, named("gateway", 0) + named("validator", 0) + named("archive", 0), 2)
    time.sleep(2)
    faults.wipe(rig, named("validator", 1) + named("archive", 1) + named("bank"))
    time.sleep(4)
    faults.kill(rig, list(rig.nodes.values()), 1, "kill everything")
    time.sleep(RECOVER_S)
    faults.wipe(rig, named("witness", 2) + named("archive", 0))


def busy_archives(rig: Rig) -> None:
    """Each archive goes in turn, together with a validator, while votes are being split."""
    for index, fault in enumerate([partial(faults.kill, seconds=3), partial(faults.pause, seconds=3), faults.wipe]):
        time.sleep(3)
        fault(rig, rig.named("archive", index) + rig.named("validator", index))


def failing_banks(rig: Rig) -> None:
    """A validator misses the first orders, and an archive is away when the banks have to read them back."""
    named, banks = rig.named, rig.named("bank")
    faults.kill(rig, named("validator", 0), 4)
    mirrors.lose_both(rig, banks, backed_up_s_before=4)
    faults.pause(rig, banks + named("validator", 1), 2)
    time.sleep(2)
    faults.kill(rig, named("archive", 0), 0, meanwhile=lambda _: mirrors.lose_both(rig, banks))
    faults.wipe(rig, named("validator", 2))


def by_chance(rig: Rig) -> None:
    """One gateway, one archive and one bank at a time are struck, for 40 s. Each run has other faults."""
    until, kill, pause = time.monotonic() + 40, partial(faults.kill, seconds=1), partial(faults.pause, seconds=3)
    harms = {"gateway": [kill, pause], "archive": [kill, pause, faults.wipe]}
    harms["bank"] = [kill, pause, faults.wipe, mirrors.lose_both, partial(mirrors.lose_both, backed_up_s_before=2)]

    def strike(role: str) -> None:
        while time.monotonic() < until:
            time.sleep(random.uniform(0, 3))
            random.choice(harms[role])(rig, [random.choice(rig.named(role))])

    with ThreadPoolExecutor(len(harms)) as lanes:
        list(lanes.map(strike, harms))


def failing_delivery(rig: Rig) -> None:
    """First the tills have only the liars to cope with. Then each true node hangs and dies, and then both do."""
    time.sleep(14)
    for fault in (faults.pause, faults.kill):
        for nodes in (rig.named("delivery", 0), rig.named("delivery", 1), rig.named("delivery")):
            fault(rig, nodes, 3)
            time.sleep(2)


def start_with_lines(rig: Rig) -> None:
    rig.start_devnet(VALIDATORS)
    lines.lay(rig)


def floods(rig: Rig) -> None:
    faults.flood(rig, FLOODS, 500, 3)


def one_crash(rig: Rig) -> None:
    time.sleep(1)
    faults.kill(rig, rig.named("validator", 0), 2)


def hosted(seconds: int, *schedule: dict, validators: int = VALIDATORS, extras: tuple[str, ...] = ()) -> Scenario:
    """Faults that need `tallyline-lab host`: wrong clocks, cuts, power loss and liars."""

    def start(rig: Rig) -> None:
        places = [f"--on={role}=127.0.0.1" for role in ("validator", "gateway", "archive", "bank")]
        plan = [f"--validators={validators}", "--archives=3", "--banks=2", f"--base-port={free_ports(100)}"]
        plan += ["--private", "--deliveries=2", "--on=delivery=127.0.0.1"] * rig.is_closed
        machines = planned.plan(rig, *plan, *places)
        replaced = [{"at_s": 0, "kind": "kill", "archives": [2]}] * ("turncoat" in extras)
        zero = int(time.time()) + HOST_HEAD_START_S
        planned.host(rig, machines, [*schedule, *replaced], "--start-at", zero)
        rig.journal.write("schedule", zero=zero * SECOND, faults=schedule)
        time.sleep(max(0, zero - time.time()))

    watch = partial(faults.watch_for_absences, seconds=seconds)
    return Scenario(seconds, watch, start, extras=extras, suspects=(*liars(schedule),))


def _at(at_s: int, for_s: int, kind: str, *validators: int, **details) -> dict:
    return {"at_s": at_s, "for_s": for_s, "kind": kind, "validators": validators, **details}


SCENARIOS = {
    "disks": Scenario(64, disks, suspects=(10,)),
    "overload": Scenario(96, overload, start_rationed, background_rate=30),
    "crashes": Scenario(56, crashes),
    "amendments": Scenario(60, lambda rig: amendments.run(rig, RECOVER_S), start_with_a_newcomer, extras=("newcomer",)),
    "new-keys": Scenario(48, new_keys, start_few, extras=("founders",)),
    "checkouts": Scenario(32, busy_day, start_few, extras=("checkouts",)),
    "clocks-and-cuts": hosted(
        50,
        _at(2, 4, "skew", 0, offset_ms=2000),
        _at(2, 4, "skew", 1, offset_ms=-2000),
        _at(9, 3, "cut", 2, 3),
        _at(15, 3, "slow", 4, delay_ms=1500),
        _at(15, 3, "slow_disk", 5, delay_ms=700),
        _at(21, 3, "skew", 6, offset_ms=3_600_000),
        _at(21, 3, "skew", 7, offset_ms=-3_600_000),
        _at(26, 3, "cut", 0, 2, 4, 6, 8),
        _at(38, 1, "power_loss", *range(VALIDATORS)),
    ),
    "liars": hosted(
        42,
        _at(2, 6, "backdate", 3, offset_ms=-5000),
        _at(2, 6, "postdate", 7, offset_ms=5000),
        _at(10, 6, "withhold", 3, 7),
        _at(18, 14, "equivocate", 3, 7),
        _at(26, 2, "kill", 0, 1),
    ),
    "orders": Scenario(26, failing_banks, start_few, extras=("orders",)),
    "splits": Scenario(24, busy_archives, start_few, extras=("splits",)),
    "splits-and-crashes": Scenario(32, busy_day, extras=("splits", "orders")),
    "splits-and-turncoat": hosted(30, _at(2, 24, "kill", 3, 7), extras=("splits", "orders", "turncoat")),
    "splits-and-liars": hosted(
        42,
        _at(1, 11, "deny", 3, 7),
        _at(13, 8, "withhold", 3, 7),
        _at(22, 18, "equivocate", 3, 7),
        extras=("splits", "turncoat"),
    ),
    "clock-steps": hosted(
        44,
        _at(2, 3, "skew", 0, offset_ms=4000),
        _at(11, 3, "skew", 1, offset_ms=20_000),
        _at(16, 3, "skew", 2, offset_ms=-40_000),
        _at(21, 8, "skew", 3, offset_ms=86_400_000),
        _at(23, 1, "kill", 3),
        _at(32, 3, "skew", *range(FEW), offset_ms=-3000),
        validators=FEW,
    ),
    "upgrade": Scenario(40, upgrade, start_older, afterwards=bad.damage_the_only_copies),
    "hole-fills": Scenario(9, one_crash, start_few, afterwards=hole_fills.run),
    "forgetting": Scenario(40, forgetting, start_forgetful),
    "bad-disks": Scenario(30, bad_disks, start_watched, afterwards=beyond_repair),
    "lost-history": Scenario(30, absent_archive, start_lonely, afterwards=pruning.lose_all_history),
    "mirrors": Scenario(22, bad_mirrors, start_few, afterwards=bad.damage_journals),
    "backups": Scenario(20, old_copies, start_few, extras=("backups",)),
    "wallets": Scenario(26, failing_gateways, start_few, extras=("wallets",)),
    "sdk": Scenario(26, failing_gateways, start_few, extras=("sdk",)),
    "one-forgets": Scenario(18, one_forgets, start_one_forgetful, afterwards=pruning.lose_one_log),
    "hidden-votes": Scenario(14, hidden_votes, start_few, extras=("blinkered",)),
    "strangers": Scenario(9, strangers, start_few, extras=("frames",), afterwards=sicken),
    "holes": Scenario(9, one_crash, start_intolerant, extras=("holes",)),
    "chance": Scenario(56, by_chance, start_few, extras=("backups", "checkouts", "sdk")),
    "delivery": Scenario(48, failing_delivery, start_few, extras=("delivery",)),
    "witness-lines": Scenario(90, partial(lines.run, role="witness"), start_with_lines),
    "validator-lines": Scenario(90, partial(lines.run, role="validator"), start_with_lines),
    "floods": Scenario(60, floods, start_few, background_rate=30, extras=("afar",)),
}
CLOSED = ("crashes", "disks", "liars", "checkouts", "splits-and-crashes", "splits-and-liars", "amendments", "sdk")
CLOSED += ("new-keys", "bad-disks")  # the last for its full logging
SCENARIOS |= {f"closed-{name}": replace(SCENARIOS[name], is_closed=True) for name in CLOSED}

# What the self-tests spoil.
SMALLEST = Scenario(9, one_crash, start_few, extras=("wallets",))

SPLITS = "D3 D33 D35 D37 D38 E2"
# The promises that each puts to the test, besides those that every record does.
TRIES = {
    "amendments": "D44",
    "backups": "D35 D36 D37 E2",
    "bad-disks": "B13 B21 D17 D18 D45",
    "chance": "B18 B19 D3 D28 D33 D34 D35 D36 D37 E2",
    "checkouts": "D30 D33 D34",
    "clock-steps": "D14",
    "clocks-and-cuts": "B7 B10 D10 D13 D14",
    "crashes": "B7 B10 B18 D13 D15 D16",
    "delivery": "B18 D32",
    "disks": "B19 B20 D10 D11 D15 D20 D21 D28",
    "floods": "D41",
    "forgetting": "D4 D9 D17 D19",
    "hole-fills": "D42",
    "holes": "D42",
    "liars": "B9 B16",
    "lost-history": "B13 B21 D19 D21",
    "mirrors": "D18 D28",
    "new-keys": "B19 D3 D10 D15 D20 D59 D61 E2",
    "one-forgets": "D9 D13",
    "orders": "B19 D28 E2 E4",
    "overload": "D40",
    "sdk": "D3 D35 D36 D38 D39 E2",
    "splits": SPLITS,
    "splits-and-crashes": f"{SPLITS} B18 B19 E4",
    "splits-and-liars": f"{SPLITS} B9",
    "splits-and-turncoat": f"{SPLITS} E4",
    "strangers": "D45 D46",
    "upgrade": "D16 D18",
    "validator-lines": "B18 D10",
    "witness-lines": "B18 D10",
    "wallets": "D3 D35 D36 D38 D39 E2",
}
for name, scenario in SCENARIOS.items():
    scenario.tries = TRIES.get(name.removeprefix("closed-"), "")
