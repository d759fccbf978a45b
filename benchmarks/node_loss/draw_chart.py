"""Draws the rows of extract_p99.py as a chart, with one line for each run. Needs python3-matplotlib."""

import argparse
import csv
import statistics
from pathlib import Path

from matplotlib import pyplot  # type: ignore

COLORS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#777777"]
LATENCY_TICKS_MS = [5, 10, 20, 50, 100]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv_path", type=Path)
    parser.add_argument("chart_path", type=Path, help="its extension selects the format")
    arguments = parser.parse_args()
    runs_by_policy: dict[str, list[list[float]]] = {}
    for policy, *values in csv.reader(arguments.csv_path.read_text().splitlines()):
        runs_by_policy.setdefault(policy.split(":")[0], []).append(list(map(float, values)))

    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tierq"})
    figure, axes = pyplot.subplots(figsize=(9, 4), layout="constrained")
    for index, (policy, runs) in enumerate(runs_by_policy.items()):
        for _, _, *latencies in runs:
            line, = axes.plot([second + 0.5 for second in range(len(latencies))], latencies, linewidth=1.3,
                              color=COLORS[index % len(COLORS)], zorder=10 - index)
        line.set_label(f"{policy}\n{statistics.median(run[0] for run in runs):.1f} GB/s")
    fault_time = runs[0][1]
    axes.axvline(fault_time, color="black", linestyle=":", linewidth=1)
    axes.text(fault_time + 0.5, 0.02, "A node is killed", transform=axes.get_xaxis_transform())
    axes.set(xlabel="Time, s", ylabel="Stripe-read p99 of each second, ms", yscale="log", xlim=(0, len(latencies)))
    axes.set_yticks(LATENCY_TICKS_MS, map(str, LATENCY_TICKS_MS))
    axes.minorticks_off()
    axes.grid(axis="y", alpha=0.3)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(title="Policy and repair rate", loc="upper left", bbox_to_anchor=(1, 1), frameon=False, labelspacing=1)
    figure.savefig(arguments.chart_path, metadata={"Date": None})


if __name__ == "__main__":
    main()
