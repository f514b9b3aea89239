"""A check is a function from a history to descriptions of what is wrong in it."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .history import History

# A failure is a wrong answer, something that never happened though it should have, or something that came late.
WRONG, STUCK, SLOW = "wrong", "stuck", "slow"
Finder = Callable[[History], Iterator[str]]


@dataclass
class Check:
    promise: str
    failure: str
    run: Finder


CHECKS: dict[str, Check] = {}


def check(promise: str, failure: str = WRONG) -> Callable[[Finder], Finder]:
    def register(function: Finder) -> Finder:
        CHECKS[function.__name__] = Check(promise, failure, function)
        return function

    return register
