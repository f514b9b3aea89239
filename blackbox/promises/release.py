"""The runs before a release, the most telling first. Together they try every promise that one machine can."""

from .runs import EVERY, IN_CI, UNTIMED


def _named(kind: str, names: str) -> list[str]:
    return [f"{kind}/{name}" for name in names.split()]


# It is nearly idle for ten minutes, so it runs on cores of its own during the first stages.
BACKGROUND, BACKGROUND_CORES = "heavy/ten-minutes", 2
# These stories allow several seconds for what takes a fraction of one.
_ROOMY = ("narrow-line", "same-payments", "a-liar", "liars-pad", "a-customer", "a-bank-crowds")
_TIMED = [name for name in EVERY if name.startswith(("stories/", "overload/", "typescript/")) and name not in UNTIMED]

ALONE = _named("heavy", "whole-scheme whole-scheme-lied-to whole-scheme-lossy power")
_BUSY = _named("local", "closed-new-keys closed-splits-and-crashes closed-sdk delivery")
_BUSY += _named("overload", "outage-rebound courier-timers-starve stand-alone-rebound")
_LIGHT = ["local/sdk", *(it for it in _TIMED if it not in _BUSY and not it.partition("/")[2].startswith(_ROOMY))]
_PATIENT = ["migrate/format-1", *_named("heavy", "memory posted-receipts")]
_PATIENT += _named("local", "splits-and-liars disks amendments bad-disks checkouts holes")
_PATIENT += [name for name in reversed(_TIMED) if name not in _BUSY + _LIGHT]
# Each run of a stage has at least this many cores to itself, and is held to its times.
STAGES = [(ALONE, 30), (_BUSY, 15), (_LIGHT, 10), (_PATIENT, 7)]

# Of those that judge no time, these try what no other does. The rest that CI runs come last.
_SOLE = _named("stories", "cores-book-each-payment-once a-batch-pays-each-row-once a-cut-off-gives-one-statement")
_SOLE += _named("stories", "a-shops-server-is-safe-to-ask-again retired-keys-can-do-no-harm")
_SOLE += [name for name in UNTIMED if "features-together" in name]
RUNS = [BACKGROUND, *(name for names, _ in STAGES for name in names)]
RUNS += sorted(UNTIMED, key=lambda name: (name not in _SOLE, name in IN_CI))
