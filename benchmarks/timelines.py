# /// script
# requires-python = ">=3.11"
# dependencies = ["matplotlib"]
# ///
"""Draws the count against time of several runs, from their reports, in one plot."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", metavar="LABEL=REPORT", help="a name and a report.json")
    parser.add_argument("--out", type=Path, required=True, help="the picture to write")
    parser.add_argument("--linear", action="store_true", help="do not draw time on a log scale")
    args = parser.parse_args()
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for run in args.runs:
        label, _, path = run.rpartition("=")
        samples = json.loads(Path(path).read_text())["timeline"][1:]
        seconds = [sample["seconds"] for sample in samples]
        axes.step(seconds, [sample["two_qubit"] for sample in samples], where="post", label=label)
    axes.set(xlabel="seconds", ylabel="checked two-qubit gates left")
    axes.set_xscale("linear" if args.linear else "log")
    axes.ticklabel_format(axis="y", style="plain")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(args.out, metadata={"Date": None})


if __name__ == "__main__":
    main()
