"""Runs `kestrel bench` at several rates and plots latency against rate."""

import argparse
import json
import subprocess
from pathlib import Path
from typing import Any

from matplotlib import pyplot  # type: ignore[import]

CONFIGURATIONS = [("fleet", "udp"), ("pinned", "udp"), ("pinned", "shm")]
RATES = [100_000, 1_000_000, 2_000_000, 3_000_000, 4_000_000, 5_000_000]
FIGURES = {"accept_latency_us": "Accept latency", "round_trip_us": "Round trip"}


def run_bench(executable: Path, profile: str, transport: str, rate: int) -> Any:
    options = f"--profile {profile} --transport {transport} --rate {rate} --duration 4"
    command = [str(executable), "bench", "--json", *options.split()]
    report = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
    print(options, {key: report[key] for key in [*FIGURES, "share_under_20us"]}, flush=True)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()

    figure, plots = pyplot.subplots(1, len(FIGURES), figsize=(11, 4.2), sharey=True)
    for index, (profile, transport) in enumerate(CONFIGURATIONS):
        reports = [run_bench(arguments.executable, profile, transport, rate) for rate in RATES]
        for plot, key in zip(plots, FIGURES):
            for quantile, style in [("p99", "o-"), ("p50", ".:")]:
                values = [report[key][quantile] for report in reports]
                label = f"{profile} {transport} {quantile}"
                plot.plot([rate / 1e6 for rate in RATES], values, f"C{index}{style}", label=label)
    for plot, title in zip(plots, FIGURES.values()):
        plot.set(title=title, xlabel="Offered orders/s (millions)", yscale="log")
        plot.grid(alpha=0.3)
    plots[0].axhline(20, color="black", linewidth=0.8, label="goal")
    plots[0].set_ylabel("Microseconds")
    figure.legend(*plots[0].get_legend_handles_labels(), loc="center right", fontsize=8)
    figure.subplots_adjust(right=0.86)
    figure.savefig(arguments.output_path, bbox_inches="tight")


if __name__ == "__main__":
    main()
