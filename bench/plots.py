#!/usr/bin/env python3
"""Draws the plots of journal/measurements/format-1.md from its reports, as judge.py writes them.

Needs matplotlib. Run it from the repository's root.
"""

import json
import math
from pathlib import Path

import matplotlib.pyplot as plt

RUNS, PLOTS = Path("journal/measurements/runs/format-1"), Path("journal/measurements/plots/format-1")
BLUE, ORANGE, GREY = "#2563a8", "#d9731a", "#777777"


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
    ticks = [tick for tick in (100, 150, 300, 1000, 3000, 10_000, 30_000) if low <= tick <= high]
    plot.set_ylim(bottom=low * 0.8)
    plot.set_yticks(ticks, [f"{tick:,}" for tick in ticks])
    plot.minorticks_off()


def save(plot, name):
    plot.legend(frameon=False)
    plot.figure.savefig(PLOTS / f"{name}.svg", metadata={"Date": None})


def percentiles(plot, xs, rows, **style):
    for key, colour in (("p50", BLUE), ("p99", ORANGE)):
        plot.plot(xs, [milliseconds(row[f"{key}_ms"]) for row in rows], color=colour, label=key, **style)
    latency_scale(plot)


def confirmed_against_offered():
    """Each run is cut off just after its load ends, so what it confirmed shows its rate."""
    plot = axes("Confirmed against offered load, 150 validators", "thousand offered a second", "thousand confirmed a second")
    for version, colour in (("present", BLUE), ("previous", ORANGE)):
        runs = [report(path.stem) for path in sorted(RUNS.glob(f"offered-*-{version}.json"))]
        runs.insert(0, report(f"steady-{version}-1"))
        offered = [run["scenario"]["rate"] / 1000 for run in runs]
        confirmed = [run["honest_confirmed"] / run["scenario"]["seconds"] / 1000 for run in runs]
        plot.plot(offered, confirmed, marker="o", color=colour, label=f"{version} version")
    plot.set(ylim=(0, 300))
    save(plot, "confirmed-against-offered")


def second_by_second(name, title, marks):
    seconds = report(name)["seconds"]
    plot = axes(title, "second in which the payment was due", "ms, due to verified")
    percentiles(plot, [second["at_s"] for second in seconds], seconds)
    for at_s, label in marks:
        plot.axvline(at_s, color=GREY, linewidth=0.8)
        plot.annotate(f" {label}", (at_s, 0.01), xycoords=("data", "axes fraction"), va="bottom", color=GREY)
    save(plot, name)


if __name__ == "__main__":
    plt.rcParams.update({"svg.hashsalt": "tallyline", "svg.fonttype": "none"})
    PLOTS.mkdir(exist_ok=True)
    confirmed_against_offered()
    marks = [(15, "29 frozen"), (30, "a gateway killed"), (45, "thawed")]
    second_by_second("frozen-1", "29 of 150 validators frozen, at 120,000 a second", marks)
    second_by_second("outage", "An outage at 120,000 a second", [(5, "half the validators killed"), (15, "started again")])
