"""Runs programs with no hints on clusters of several shapes, for each build in turn, and prints a Markdown table.

  unhinted.py --shapes 4x2 --work 20 --builds build ../old/build -- tuned "uts --tree T3L"
  unhinted.py --shapes 32x8 --work 200 --simulate virtual -- alignment "catalogue --work 2"

A shape is MACHINESxWORKERS. The gain is over one of those machines. The bound is the longer of the program's
longest chain and its work for each worker. Build troth-cli and troth-bench, or troth-bench-sim, first.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
from pathlib import Path

from compare import BUILD, Figures, output_of, parse_figures, print_table

HALVES = {
    "tuned": ["alignment", "endgames", "traffic", "fronts", "catalogue", "clustering"],
    "only-timed": ["radiation", "joins", "rivers", "cholesky", "treaps", "particles"],
}
Shape = tuple[int, int]


def shape_of(text: str) -> Shape:
    machines, workers = map(int, text.split("x"))
    return machines, workers


def run(options: argparse.Namespace, build: Path, shape: Shape, program: str) -> Figures:
    """A program's own --work or --seed takes the place of the script's."""
    arguments = program.split()
    for name, value in (("--work", options.work), ("--seed", options.seed)):
        arguments += [] if name in arguments else [name, str(value)]
    cluster = [f"--machines={shape[0]}", "--nodes=1", f"--workers={shape[1]}"]
    if options.simulate:
        command = [f"{build}/bin/troth-bench-sim", f"--cluster={options.simulate}", *cluster, *arguments]
        return parse_figures(output_of(command, options.limit))
    command = [f"{build}/bin/troth", "run", *cluster, "--json", "--", f"{build}/bin/troth-bench", *arguments]
    report = json.loads(output_of(command, options.limit))
    return parse_figures(report["result"]) | {"network_bytes": report["network_bytes"]}


def median(runs: list[Figures], name: str) -> float:
    return statistics.median(figures.get(name, 0) for figures in runs)


def cells(shape: Shape, runs: list[Figures], alone: list[Figures]) -> list[str]:
    if not runs:
        return ["failed", *["-"] * 7]
    seconds, work, chain, moved, packets = (
        median(runs, name) for name in ("seconds", "work", "chain", "network_bytes", "packets")
    )
    return [
        ", ".join(f"{figures['seconds']:.2f}" for figures in runs),
        f"{median(alone, 'seconds') / seconds:.1f}" if alone else "-",
        f"{seconds / max(chain, work / (shape[0] * shape[1])):.1f}",
        f"{work:.1f}",
        f"{chain:.3f}",
        f"{moved / 1e9:.2f}",
        f"{packets / 1e6:.2f}" if packets else "-",
        f"{moved / packets:.0f}" if packets else "-",
    ]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="+", help="tuned, only-timed, or a name with its options")
    parser.add_argument("--shapes", nargs="+", type=shape_of, default=[(4, 2)])
    parser.add_argument("--builds", nargs="+", type=Path, default=[BUILD])
    parser.add_argument("--simulate", metavar="KIND", help="a --cluster of troth-bench-sim, in place of stand-ins")
    parser.add_argument("--work", type=float, default=20, help="core-seconds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--limit", type=int, default=900, help="seconds, after which a run has failed")
    parser.add_argument("--no-gain", action="store_true", help="leave out the runs on one machine")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    singles = [] if options.no_gain else [(1, workers) for _, workers in options.shapes]
    shapes = list(dict.fromkeys(singles + options.shapes))
    rows = [["Program", "Shape", "Build", "Seconds", "Gain", "÷ bound", "Work, s", "Chain, s", "GB moved",
             "Million packets", "Bytes each"]]
    failures = 0
    for program in (name for word in options.programs for name in HALVES.get(word, [word])):
        runs: dict[tuple[Shape, Path], list[Figures]] = {key: [] for key in itertools.product(shapes, options.builds)}
        for _, (shape, build) in itertools.product(range(options.runs), runs):
            print(program, shape, build, file=sys.stderr)
            try:
                runs[shape, build].append(run(options, build, shape, program))
            except subprocess.CalledProcessError as error:
                failures += 1
                print(f"failed with status {error.returncode}:\n{error.stdout}{error.stderr}", file=sys.stderr)
        for shape, build in itertools.product(options.shapes, options.builds):
            figures = cells(shape, runs[shape, build], runs.get(((1, shape[1]), build), []))
            rows.append([f"`{program}`", "{} × {}".format(*shape), str(build), *figures])
    print_table(rows)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
