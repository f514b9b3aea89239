"""A check is a function from a record to descriptions of what is wrong in it."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

# A failure is a wrong answer, something that never happened though it should have, or something that came late.
WRONG, STUCK, SLOW = "wrong", "stuck", "slow"

Finder = Callable[[Any], Iterator[str]]


@dataclass
class Check:
    # A finding breaks the first, and those of the others that the run puts to the test.
    promises: list[str]
    failure: str
    run: Finder
    # The kinds of record that it judges: `History`, or its subclasses.
    kinds: set[type]


CHECKS: dict[str, Check] = {}


def check(promises: str, failure: str = WRONG) -> Callable[[Finder], Finder]:
    """It judges the kind of record that its parameter `h` is annotated with."""

    def register(function: Finder) -> Finder:
        assert function.__name__ not in CHECKS, function.__name__
        CHECKS[function.__name__] = Check(promises.split(), failure, function, {function.__annotations__["h"]})
        return function

    return register


def share(kind: type, *functions: Finder) -> None:
    """These checks judge that kind of record too."""
    for function in functions:
        CHECKS[function.__name__].kinds.add(kind)


def checks_of(kind: type) -> dict[str, Check]:
    return {name: check for name, check in CHECKS.items() if kind in check.kinds}
