"""pod-core's thresholds and bounds."""

import math
from dataclasses import dataclass


@dataclass(frozen=True)
class Timing:
    timestamp: int | None
    min: int
    max: float

    @staticmethod
    def of(report: dict) -> "Timing":
        """From any JSON that reports one, where a null maximum is infinite."""
        return Timing(report.get("timestamp"), report["min"], math.inf if report.get("max") is None else report["max"])


@dataclass(frozen=True)
class Quorum:
    n: int
    beta: int
    gamma: int

    @property
    def alpha(self) -> int:
        return self.n - self.beta - self.gamma

    @property
    def support(self) -> int:
        """How many validators behind rivals make a payment dead."""
        return self.n - self.alpha + self.beta + 1

    def past_perfect(self, heads: list[int]) -> int:
        return sorted(heads)[self.alpha // 2 - self.beta]

    def timing(self, votes: dict[int, int], heads: list[int] | None = None) -> Timing:
        """`votes` maps validators to timestamps. Without the logs there are no heads, and 0 stands in."""
        held = sorted(votes.values())
        highest = held + [math.inf] * (self.n - len(held))
        return Timing(
            timestamp=held[len(held) // 2] if len(held) >= self.alpha else None,
            min=self.past_perfect([votes.get(v, heads[v] if heads else 0) for v in range(self.n)]),
            max=highest[self.n - self.alpha + self.alpha // 2 + self.beta],
        )
