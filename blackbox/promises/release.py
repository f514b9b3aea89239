"""The runs before a release. Together they try every promise that one machine can."""

from .runs import EVERY, UNTIMED

# It is nearly idle for ten minutes, so it runs on cores of its own while the next list does.
BACKGROUND, BACKGROUND_CORES = "heavy/ten-minutes", 2
# These stories allow several seconds for what takes a fraction of one.
_ROOMY = ("narrow-line", "same-payments", "a-liar", "liars-pad", "a-customer", "a-bank-crowds")
_TIMED = [name for name in EVERY if name.startswith(("stories/", "overload/", "typescript/")) and name not in UNTIMED]

ALONE = ["heavy/whole-scheme", "heavy/whole-scheme-lied-to", "heavy/whole-scheme-lossy", "local/delivery", "local/sdk"]
ALONE += [name for name in _TIMED if not name.partition("/")[2].startswith(_ROOMY)]
# Each of these gets this many cores, and is still held to its times. The slowest to judge come first.
CORES_EACH = 8
SIDE_BY_SIDE = [f"local/{name}" for name in ("disks", "amendments", "closed-splits-and-crashes", "splits-and-liars")]
SIDE_BY_SIDE += ["heavy/memory", "heavy/posted-receipts", "local/bad-disks", "local/checkouts", "local/holes"]
SIDE_BY_SIDE += ["migrate/format-1", *(name for name in _TIMED if name not in ALONE)]
RUNS = [BACKGROUND, *ALONE, *SIDE_BY_SIDE, *UNTIMED]
