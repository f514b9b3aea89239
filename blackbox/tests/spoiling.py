"""Runs the checks on a true record, and on spoiled copies of it."""

import gc
import multiprocessing
import os
import traceback
from collections.abc import Callable, Iterable

from ..check import CHECKS, EXEMPTIONS, History
from .spoilers import SPOILERS

FINDERS = {name: check.run for name, check in CHECKS.items()} | EXEMPTIONS
FORK = multiprocessing.get_context("fork")
_RECORD: dict = {}


def _find(names: list[str], spoil) -> dict[str, set[str]] | str:
    """The findings of those checks, or what went wrong."""
    try:
        _RECORD["apply"](spoil, _RECORD["true"])
        return {name: set(FINDERS[name](_RECORD["true"])) for name in names}
    except Exception:
        return traceback.format_exc()


def find_and_spoil(
    scenario: str, true: History, names: Iterable[str], apply: Callable = lambda spoil, h: spoil(h)
) -> tuple[dict[str, set[str]], list[str]]:
    """The findings in the true record, and each of that scenario's spoilers that gave no new one."""
    _RECORD.update(true=true, apply=apply)
    gc.freeze()
    spoilers = [([name], spoil) for name, own, spoil in SPOILERS if own == scenario]
    # Each in a new process, which has its own copy of the record.
    with FORK.Pool(min(8, len(os.sched_getaffinity(0))), maxtasksperchild=1) as pool:
        found, *spoiled = pool.starmap(_find, [(list(names), bool), *spoilers], chunksize=1)
    assert isinstance(found, dict), found
    return found, [
        f"{spoil.__name__} for {name}: {it}"
        for ([name], spoil), it in zip(spoilers, spoiled)
        if not (isinstance(it, dict) and it[name] - found[name])
    ]
