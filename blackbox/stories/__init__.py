"""Stories: each sets up one case on a devnet, and says what must then hold. They use the light runs' rig."""

import asyncio
import os
import resource
import shutil
import subprocess
import sys
from pathlib import Path

from ..journal import Journal
from ..local.rig import Rig
from . import archives, banks, commands, cores, crowds, packets  # noqa: F401 (their stories)
from .registry import STORIES
from .stage import Broken, NotSetUp, Stage

HELD, BROKEN, NOT_SET_UP = range(3)


def tell(name: str, folder: Path, programs: Path) -> int:
    """In this process. Prints a verdict, and leaves the nodes' logs in `folder`."""
    story = STORIES[name]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    folder.mkdir(parents=True)
    try:
        if story.shapes_packets:
            packets.prepare()
        with Rig(folder / "net", programs, programs, Journal(folder / "faults.jsonl")) as rig:
            rig.start_devnet(story.validators, options=story.options)
            print(f"held: {asyncio.run(story.run(Stage(rig)))}")
            return HELD
    except (Broken, NotSetUp) as failure:
        print(f"{'BROKEN' if isinstance(failure, Broken) else 'not set up'}: {failure}")
        return BROKEN if isinstance(failure, Broken) else NOT_SET_UP
    finally:
        shutil.rmtree(folder / "net" / "data", ignore_errors=True)


def run(name: str, folder: Path, programs: Path) -> tuple[int, str]:
    """In a process of its own, which has its own loopback if the story shapes packets. Returns the verdict, and why."""
    apart = ["unshare", "--user", "--map-root-user", "--net"] * STORIES[name].shapes_packets
    argv = [*apart, sys.executable, "-B", "-m", __name__, name, folder, programs]
    environment = os.environ | ({packets.OWN_NETWORK: "1"} if apart else {})
    done = subprocess.run(argv, cwd=Path(__file__).parents[2], env=environment, capture_output=True, text=True)
    said = done.stdout.splitlines()[-1:]
    has_verdict = said and said[0].startswith(("held", "BROKEN"))
    return (done.returncode, said[0]) if has_verdict else (NOT_SET_UP, "".join(said) or done.stderr[-2000:])
