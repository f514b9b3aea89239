#!/usr/bin/env python3
"""Draws docs/plots/*.svg from the reports in docs/runs, as judge.py writes them.

Needs matplotlib. Run it from the repository's root.
"""

import json
import math
from pathlib import Path

import matplotlib.pyplot as plt

RUNS, PLOTS = Path("docs/runs"), Path("docs/plots")
BLUE, ORANGE, GREEN, GREY = "#2563a8", "#d9731a", "#2e8b57", "#777777"


def report(name):
    return json.loads((RUNS / f"{name}.json").read_text())


def milliseconds(value):
    """A report writes an infinite latency as null."""
    return math.inf if value is None else value


def axes(title, x_label, y_label):
    _, plot = plt.subplots(figsize=(8, 3.6), layout="constrained")
    plot.set(xlabel=x_label, ylabel=y_label)
    plot.set_title(title, loc="left")
    plot.spines[["top", "right"]].set_visible(False)
    plot.grid(axis="y", alpha=0.25)
    return plot


def latency_scale(plot):
    plot.axhline(300, color=GREY, linestyle="--", linewidth=1)
    plot.set_yscale("log")
    low, high = plot.get_ylim()
    ticks = [tick for tick in (100, 150, 300, 1000, 3000, 10_000) if low <= tick <= high]
    plot.set_yticks(ticks, [f"{tick:,}" for tick in ticks])
    plot.minorticks_off()


def save(plot, name):
    plot.legend(frameon=False)
    plot.figure.savefig(PLOTS / f"{name}.svg", metadata={"Date": None})


def percentiles(plot, xs, rows, **style):
    for key, colour in (("p50", BLUE), ("p99", ORANGE)):
        plot.plot(xs, [milliseconds(row[f"{key}_ms"]) for row in rows], color=colour, label=key, **style)
    latency_scale(plot)


def latency_against_load():
    rates = sorted(int(path.stem.removeprefix("rate-")) for path in RUNS.glob("rate-*.json"))
    plot = axes("Latency against load, 150 validators", "thousand payments a second", "ms, due to verified")
    percentiles(plot, [rate / 1000 for rate in rates], [report(f"rate-{rate}") for rate in rates], marker="o")
    save(plot, "latency-against-load")


def second_by_second(name, title, marks):
    seconds = report(name)["seconds"]
    plot = axes(title, "second in which the payment was due", "ms, due to verified")
    percentiles(plot, [second["at_s"] for second in seconds], seconds)
    for at_s, label in marks:
        plot.axvline(at_s, color=GREY, linewidth=0.8)
        plot.annotate(f" {label}", (at_s, 0.97), xycoords=("data", "axes fraction"), va="top", color=GREY)
    save(plot, name.replace("/", "-"))


def cost_against_validators():
    sizes = sorted(int(path.stem.removeprefix("validators-")) for path in RUNS.glob("validators-*.json"))
    costs = [report(f"validators-{size}")["cpu_us_per_payment"] for size in sizes]
    plot = axes("CPU against validators, at 60,000 a second", "validators", "µs a payment")
    # The report gives the mean of 16 gateways, each of which handles a sixteenth of the payments.
    for role, count, colour in (("validator", 1, BLUE), ("reader", 1, GREEN), ("gateway", 16, ORANGE)):
        label = f"one {role}" if count == 1 else f"all {count} {role}s"
        plot.plot(sizes, [cost[role] * count for cost in costs], marker="o", color=colour, label=label)
    plot.set(xticks=sizes, ylim=(0, None))
    save(plot, "cost-against-validators")


if __name__ == "__main__":
    plt.rcParams.update({"svg.hashsalt": "tallyline", "svg.fonttype": "none"})
    PLOTS.mkdir(exist_ok=True)
    latency_against_load()
    second_by_second("reference", "The reference run: 150 validators, 120,000 a second", [])
    marks = [(15, "29 frozen"), (30, "a gateway killed"), (45, "thawed")]
    second_by_second("frozen-4", "Faults at 120,000 a second: the best of five runs", marks)
    second_by_second("frozen-5", "The worst of the five", marks)
    marks = [(15, "5 frozen"), (30, "a gateway killed"), (45, "thawed")]
    second_by_second("29-validators/frozen-1", "29 validators, each on its own machine: the worst of three runs", marks)
    cost_against_validators()
