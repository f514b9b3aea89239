"""Stories: each sets up one case on a devnet, and says what must then hold."""

import asyncio
import resource
from pathlib import Path

from ..journal import Journal
from ..rig import NotSetUp, Rig
from ..rig.packets import prepare
from . import (  # noqa: F401 (their stories)
    archives,
    banks,
    clocks,
    commands,
    cores,
    costs,
    crowds,
    gateways,
    keys,
    nodes,
    offices,
    packets,
    tills,
    together,
    validators,
)
from .registry import STORIES, Story  # noqa: F401
from .stage import Broken, Stage


def run(story: Story, folder: Path, programs: Path) -> None:
    """Leaves the record in `folder`, with the nodes' own logs under `net`."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    folder.mkdir(parents=True)
    if story.shapes_packets and not story.start:
        prepare()
    with Rig(folder / "net", programs, Journal(folder / "faults.jsonl")) as rig:
        rig.journal.write("story")
        rig.journal.write("tries", promises=story.promises)
        story.start(rig) if story.start else rig.start_devnet(story.validators, options=story.options)
        try:
            rig.journal.write("told", held=True, said=asyncio.run(story.run(Stage(rig))))
        except Broken as failure:
            rig.journal.write("told", held=False, said=str(failure))
        except NotSetUp as failure:
            rig.journal.write("not set up", said=str(failure))
