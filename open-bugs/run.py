"""Runs the tests of the open bugs, each of which is expected to fail. See README.md."""

import argparse
import os
import queue
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
PASSED, SHOWED_THE_BUG = 0, 1
PORTS_A_JOB = 500


def main() -> int:
    options = argparse.ArgumentParser(description=__doc__)
    options.add_argument("--jobs", type=int, default=4, help="how many tests run at once")
    options.add_argument("--base-port", type=int, default=12000, help=f"each job takes {PORTS_A_JOB} loopback ports")
    options.add_argument("--control", action="store_true", help="leave the trigger out, and expect a pass")
    options.add_argument("names", nargs="*", help="the tests to run, or none for all")
    asked = options.parse_args()
    known = sorted(script.stem for script in HERE.glob("*-*.py"))
    if unknown := sorted(set(asked.names) - set(known)):
        options.error(f"there is no test named {', '.join(unknown)}")

    environment = {"PROGRAMS": str(HERE.parent / "target/release"), "PROJECT": str(HERE.parent), **os.environ}
    ports: queue.Queue[int] = queue.Queue()
    for job in range(asked.jobs):
        ports.put(asked.base_port + PORTS_A_JOB * job)
    expected = PASSED if asked.control else SHOWED_THE_BUG

    def ends_as_expected(name: str) -> bool:
        port = ports.get()
        command = ["timeout", "-k", "20", "900", sys.executable, "-B", str(HERE / f"{name}.py")]
        ended = subprocess.run(
            command + ["--control"] * asked.control,
            env=environment | {"BASE_PORT": str(port)},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        ports.put(port)
        # Python itself exits with 1 if a script cannot be imported.
        said_so = any(line.startswith("BUG: ") for line in ended.stdout.splitlines())
        has_verdict = ended.returncode == PASSED or (ended.returncode == SHOWED_THE_BUG and said_so)
        as_expected = has_verdict and ended.returncode == expected
        outcome = "no verdict" if not has_verdict else "passes" if ended.returncode == PASSED else "fails"
        last_line = ended.stdout.strip().rpartition("\n")[2]
        print(f"{'expected' if as_expected else 'UNEXPECTED':10} {outcome:10} {name}: {last_line[:200]}", flush=True)
        return as_expected

    with ThreadPoolExecutor(asked.jobs) as pool:
        outcomes = list(pool.map(ends_as_expected, asked.names or known))
    print(f"{sum(outcomes)} of {len(outcomes)} ended as expected")
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
