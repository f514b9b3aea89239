"""The record of a story. The story says what it found, and the judge verifies the proofs that it got."""

from collections.abc import Iterator
from pathlib import Path

from . import finality, manners, money
from .history import History
from .registry import check, share


class Told(History):
    def _read_logs(self, folder: Path) -> None:
        """A story may lose history on purpose, so its books are not the whole log."""

    def flaw(self) -> str | None:
        return next((it["said"] for it in self.events["not set up"]), None if self.events["told"] else "it has no end")


share(
    Told,
    finality.every_proof_holds_and_answers_the_question,
    finality.every_timestamp_lies_in_every_range,
    manners.nothing_panics,
    money.no_money_is_confirmed_twice,
    money.nothing_is_both_dead_and_confirmed,
)


@check("")
def the_story_ends_as_it_must(h: Told) -> Iterator[str]:
    """A finding breaks all that the story tries."""
    yield from (event["said"] for event in h.events["told"] if not event["held"])


def figures(h: Told) -> dict[str, object]:
    return {"proofs": sum("proof" in it for it in h.answers), "saw": [event["said"] for event in h.events["told"]]}
