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
    combined,
    commands,
    cores,
    costs,
    crowds,
    gateways,
    keys,
    nodes,
    offices,
    open_bugs,
    outflow,
    packets,
    returns,
    sales,
    seats,
    tills,
    together,
    tokens,
    validators,
)
from .registry import OPEN_BUGS, STORIES, Story  # noqa: F401
from .stage import Broken, Stage


def run(story: Story, folder: Path, programs: Path) -> None:
    """Leaves the record in `folder`, with the nodes' own logs under `net`."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    folder.mkdir(parents=True)
    if story.shapes_packets and not story.start:
        prepare()
    with Rig(folder / "net", programs, Journal(folder / "faults.jsonl")) as rig:
        rig.journal.write("story")
        rig.journal.write("tries", promises="" if story.shows else story.promises)
        story.start(rig) if story.start else rig.start_devnet(story.validators, options=story.options)
        try:
            rig.journal.write("told", held=True, said=asyncio.run(story.run(Stage(rig))))
            if story.shows:
                raise NotSetUp(f"{story.shows} did not show. If it is fixed, make this an ordinary story")
        except Broken as failure:
            said = f"{story.shows} still shows: " * bool(story.shows) + str(failure)
            rig.journal.write("told", held=bool(story.shows), said=said)
        except NotSetUp as failure:
            rig.journal.write("not set up", said=str(failure))
