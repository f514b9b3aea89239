"""Runs the scripts that show the known issues. It succeeds while every one of those bugs still shows."""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
# Each script gets its own ports and process ids, and whatever it starts ends with it.
APART = "unshare --net --pid --fork --kill-child --mount-proc sh -c".split() + ['ip link set lo up && "$@"', "sh"]
LIMIT_S = 900
ENVIRONMENT = {
    "PROGRAMS": str(HERE.parent / "target" / "release"),
    "PROJECT": str(HERE.parent),
    "BASE_PORT": "12000",
    "PYTHONDONTWRITEBYTECODE": "1",
} | dict(os.environ)


def scripts() -> dict[str, Path]:
    """By name. The files with no hyphen are their rigs."""
    return {script.stem: script for script in sorted(HERE.glob("*/*-*.py"))}


def ends_as_expected(script: Path, is_control: bool) -> bool:
    began, options = time.monotonic(), ["--control"] if is_control else []
    argv = [*APART, "timeout", "--kill-after=20", str(LIMIT_S), sys.executable, str(script), *options]
    done = subprocess.run(argv, env=ENVIRONMENT, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    lines = (done.stderr + done.stdout).splitlines() or [""]
    bugs = [line for line in lines if line.startswith("BUG:")]
    verdict = "passes" if done.returncode == 0 else "shows" if bugs else "no verdict"
    print(f"{verdict:10} {time.monotonic() - began:4.0f} s  {script.stem}: {(bugs or lines)[-1][:200]}", flush=True)
    return verdict == ("passes" if is_control else "shows")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the scripts to run, or else all")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that each must pass")
    parser.add_argument("--jobs", type=int, default=4, help="how many run at once")
    asked, known = parser.parse_args(), scripts()
    if unknown := set(asked.names) - known.keys():
        parser.error(f"no such script: {' '.join(sorted(unknown))}")
    chosen = [known[name] for name in asked.names or known]
    with ThreadPoolExecutor(asked.jobs) as pool:
        expected = sum(pool.map(lambda script: ends_as_expected(script, asked.control), chosen))
    print(f"{expected} of {len(chosen)} ended as expected")
    return int(expected < len(chosen))


if __name__ == "__main__":
    sys.exit(main())
