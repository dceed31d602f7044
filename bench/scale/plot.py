"""Draws the plot in curves.json. Usage: plot.py > docs/cluster/scaling.svg

Both axes are logarithmic. A projected series is dashed, with hollow points.
"""

import json
import math
import pathlib
from typing import Any
from xml.sax.saxutils import escape

WIDTH, HEIGHT = 800, 360
LEFT, RIGHT, TOP, BOTTOM = 76, 470, 36, 310
COLOURS = ("#1f63b5", "#c8510a", "#1b8049", "#8242a8", "#a82f45", "#555555")


class Axis:
    def __init__(self, values: list[float], digits: tuple[int, ...], start: float, end: float) -> None:
        steps = [step * 10.0**power for power in range(-3, 8) for step in digits]
        low = max(step for step in steps if step <= min(values))
        high = min(step for step in steps if step >= max(values))
        self.ticks = [step for step in steps if low <= step <= high]
        self.start, self.end = start, end

    def place(self, value: float) -> float:
        share = math.log(value / self.ticks[0]) / math.log(self.ticks[-1] / self.ticks[0])
        return round(self.start + share * (self.end - self.start), 1)


def text(x: float, y: float, words: str, anchor: str = "middle", more: str = "") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}"{more}>{escape(words)}</text>'


def line(points: list[tuple[float, float]], colour: str, more: str = "") -> str:
    path = " ".join(f"{x},{y}" for x, y in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}"{more}/>'


def draw(plot: dict[str, Any]) -> str:
    points = [point for series in plot["series"] for point in series["points"]]
    across = Axis([x for x, _ in points], (1,), LEFT, RIGHT)
    up = Axis([y for _, y in points], (1, 3), BOTTOM, TOP)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" width="{WIDTH}" '
        'font-family="sans-serif" font-size="12">',
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        text(LEFT, 20, plot["title"], "start", ' font-size="15"'),
        text((LEFT + RIGHT) / 2, BOTTOM + 38, plot["x"]),
        text(-(TOP + BOTTOM) / 2, 16, plot["y"], more=' transform="rotate(-90)"'),
    ]
    for tick in across.ticks:
        x = across.place(tick)
        parts += [line([(x, TOP), (x, BOTTOM)], "#ddd"), text(x, BOTTOM + 16, f"{tick:,.7g}")]
    for tick in up.ticks:
        y = up.place(tick)
        parts += [line([(LEFT, y), (RIGHT, y)], "#ddd"), text(LEFT - 6, y + 4, f"{tick:,.7g}", "end")]
    for index, series in enumerate(plot["series"]):
        colour = COLOURS[index % len(COLOURS)]
        projected = series.get("projected", False)
        style = ' stroke-width="2"' + (' stroke-dasharray="5 4"' if projected else "")
        placed = [(across.place(x), up.place(y)) for x, y in series["points"]]
        key = TOP + 10 + 22 * index
        parts += [line(placed, colour, style), line([(RIGHT + 20, key), (RIGHT + 50, key)], colour, style)]
        parts.append(text(RIGHT + 56, key + 4, series["name"], "start"))
        fill = "white" if projected else colour
        parts += [f'<circle cx="{x}" cy="{y}" r="3.5" fill="{fill}" stroke="{colour}"/>' for x, y in placed]
    return "\n".join([*parts, "</svg>"])


if __name__ == "__main__":
    curves = json.loads(pathlib.Path(__file__).with_name("curves.json").read_text())
    print(draw(curves["plot"]))
