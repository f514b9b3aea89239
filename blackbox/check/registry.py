"""A check is a function from a history to descriptions of what is wrong in it."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .history import History

# A failure is a wrong answer, something that never happened though it should have, or something that came late.
WRONG, STUCK, SLOW = "wrong", "stuck", "slow"


@dataclass
class Check:
    promise: str
    failure: str
    run: Callable[[History], Iterator[str]]


CHECKS: dict[str, Check] = {}


def check(promise: str, failure: str = WRONG):
    def register(function):
        CHECKS[function.__name__] = Check(promise, failure, function)
        return function

    return register
