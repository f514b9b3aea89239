"""A story is a coroutine that is given a stage. It raises `Broken`, or returns what it saw."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

from ..rig import Rig
from .stage import Stage


@dataclass
class Story:
    run: Callable[[Stage], Awaitable[str]]
    promises: str
    # It judges times, so it runs alone, and not in CI.
    is_timed: bool = False
    # Others are left out of CI because they mostly wait, or need the SDK.
    is_in_ci: bool = True
    shapes_packets: bool = False
    validators: int = 6
    # For `tallyline devnet`.
    options: tuple[str, ...] = ()
    # Starts another network than a devnet, and lays its lines.
    start: Callable[[Rig], None] | None = None
    # The open bug that it shows, by its code in journal/bugs/verdicts.md. It is then expected to fail.
    shows: str = ""


Telling = Callable[..., Awaitable[str]]
STORIES: dict[str, Story] = {}
OPEN_BUGS: dict[str, Story] = {}


def story(promises: str, variants: tuple[str, ...] = (), **how) -> Callable[[Telling], Telling]:
    """Each variant is a story of its own, and is the coroutine's second argument."""

    def register(run):
        name = run.__name__.replace("_", "-")
        runs = {f"{name}-{variant}": partial(run, variant=variant) for variant in variants} or {name: run}
        STORIES.update({name: Story(each, promises, **how) for name, each in runs.items()})
        return run

    return register


def open_bug(code: str, promises: str) -> Callable[[Telling], Telling]:
    """A story that is expected to fail on a closed network, and its control. The coroutine is told which it is."""
    how = {"options": ("--private",)}

    def register(run):
        name = run.__name__.replace("_", "-")
        OPEN_BUGS[name] = Story(partial(run, is_control=False), promises, shows=code, **how)
        OPEN_BUGS[f"{name}-control"] = Story(partial(run, is_control=True), promises, **how)
        return run

    return register
