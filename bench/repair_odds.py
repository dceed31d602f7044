"""Models the chance that a run of losses takes the last copy of some part, for each way to place the copies.

Every machine has as much to save, and sends one file at a time. A new machine takes the place of each that is lost.
So no heir grows, nothing new is written, and no link is short of room for what it receives.
"""

import argparse
import random
from dataclasses import dataclass
from typing import Callable

from compare import print_table


@dataclass
class Piece:
    size: float  # as a share of one machine's part
    places: list[int]
    whole_at: dict[int, float]  # when each place has its copy


def lay_out(scheme: str, machines: int) -> list[Piece]:
    def places(own: int) -> list[list[int]]:
        if scheme.startswith("Scattered"):
            group = int(scheme.split()[-1]) + 1
            return [[own, other] for other in range(own - own % group, own - own % group + group) if other != own]
        if scheme == "A ring":
            return [[own, (own + 1) % machines]]
        return [[own, own ^ 1, *[(own + 2) % machines] * (scheme == "Three copies")]]

    return [Piece(1 / len(places(own)), each, dict.fromkeys(each, 0.0)) for own in range(machines)
            for each in places(own)]


def loses_a_part(scheme: str, machines: int, part_seconds: float, gaps: list[float], draw: random.Random) -> bool:
    pieces, free_at, now = lay_out(scheme, machines), [0.0] * machines, 0.0

    def copy(piece: Piece, place: int) -> None:
        sender = min((other for other in piece.whole_at if piece.whole_at[other] <= now), key=free_at.__getitem__)
        piece.whole_at[place] = free_at[sender] = max(free_at[sender], now) + piece.size * part_seconds

    for gap in gaps:
        now += gap
        victim, is_outrun = draw.randrange(machines), max(free_at) > now
        free_at[victim] = now
        for piece in (each for each in pieces if victim in each.places):
            # What was on its way may have come from the victim.
            piece.whole_at = {place: at for place, at in piece.whole_at.items() if place != victim and at <= now}
            if not piece.whole_at:
                return True
            for place in [place for place in piece.places if place not in piece.whole_at]:
                copy(piece, place)
        if scheme == "A third once outrun" and is_outrun and len(pieces[0].places) == 2:
            for piece in pieces:
                piece.places.append((piece.places[0] + 2) % machines)
                copy(piece, piece.places[-1])
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=32, help="a multiple of 8")
    parser.add_argument("--part-seconds", type=float, default=4, help="that one machine's part takes to send")
    parser.add_argument("--period", type=float, default=10, help="the mean time between losses")
    parser.add_argument("--runs", type=int, default=4000)
    options, draw = parser.parse_args(), random.Random(1)
    storms: dict[str, Callable[[], list[float]]] = {
        "10 evenly": lambda: [options.period] * 10,
        "10 at random": lambda: [draw.expovariate(1 / options.period) for _ in range(10)],
        "100 at random": lambda: [draw.expovariate(1 / options.period) for _ in range(100)],
        "2 at once": lambda: [1.0, 0.0],
    }
    rows = [["Losses", *storms]]
    for scheme in ("Pairs", "A ring", "Scattered over 3", "Scattered over 7", "Three copies", "A third once outrun"):
        rows.append([scheme])
        for gaps in storms.values():
            runs = (loses_a_part(scheme, options.machines, options.part_seconds, gaps(), draw)
                    for _ in range(options.runs))
            rows[-1].append(f"{100 * sum(runs) / options.runs:.1f}%")
    print_table(rows)


if __name__ == "__main__":
    main()
