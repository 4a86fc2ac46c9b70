#!/usr/bin/env python3
"""Plots append p99 against throughput as SVG, with one line for each benchmark report."""

import argparse
import json
import math
import sys
from dataclasses import dataclass
from html import escape
from pathlib import Path

WIDTH, HEIGHT = 760, 440
LEFT, RIGHT, TOP, BOTTOM = 70, 730, 40, 385
COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#555555"]
# A phase that acknowledges less than this share of its offered rate is overloaded.
SUSTAINED_SHARE = 0.97


@dataclass(frozen=True)
class Point:
    acknowledged_per_s: float
    latency_ms: float
    overloaded: bool


@dataclass(frozen=True)
class LogAxis:
    """Maps values from 10**min_exponent to 10**max_exponent onto a range of pixels."""

    min_exponent: int
    max_exponent: int
    start_pixel: int
    end_pixel: int

    def convert_value(self, value: float) -> float:
        share = (math.log10(value) - self.min_exponent) / (self.max_exponent - self.min_exponent)
        return round(self.start_pixel + share * (self.end_pixel - self.start_pixel), 1)

    def list_ticks(self) -> list[float]:
        return [10**exponent for exponent in range(self.min_exponent, self.max_exponent + 1)]


def create_axis(values: list[float], start_pixel: int, end_pixel: int) -> LogAxis:
    min_exponent = math.floor(math.log10(min(values)))
    max_exponent = max(min_exponent + 1, math.ceil(math.log10(max(values))))
    return LogAxis(min_exponent, max_exponent, start_pixel, end_pixel)


def read_series(path: Path, field: str, percentile: str) -> tuple[str, list[Point]]:
    try:
        report = json.loads(path.read_text(encoding="utf-8-sig"))
        points = [
            Point(
                phase["acknowledged_per_s"],
                phase[field][percentile],
                phase["acknowledged_per_s"] < SUSTAINED_SHARE * phase["offered_per_s"],
            )
            for phase in sorted(report["phases"], key=lambda phase: phase["offered_per_s"])
            if phase["acknowledged_per_s"] > 0 and phase[field][percentile] > 0
        ]
        if not points:
            raise ValueError(f"no measured phase has {field}")
        return report["system"], points
    except (OSError, ValueError, KeyError, TypeError) as error:
        sys.exit(f"plot_latency: cannot use {path} as a report: {error}")


def draw_series(points: list[Point], color: str, x_axis: LogAxis, y_axis: LogAxis) -> list[str]:
    pixels = [
        (x_axis.convert_value(point.acknowledged_per_s), y_axis.convert_value(point.latency_ms))
        for point in points
    ]
    path = " ".join(f"{x},{y}" for x, y in pixels)
    return [f'<polyline points="{path}" fill="none" stroke="{color}" stroke-width="2"/>'] + [
        f'<circle cx="{x}" cy="{y}" r="4" stroke="{color}" '
        f'fill="{"white" if point.overloaded else color}"/>'
        for (x, y), point in zip(pixels, points)
    ]


def draw_plot(series: list[tuple[str, list[Point]]], y_label: str) -> str:
    all_points = [point for _, points in series for point in points]
    x_axis = create_axis([point.acknowledged_per_s for point in all_points], LEFT, RIGHT)
    y_axis = create_axis([point.latency_ms for point in all_points], BOTTOM, TOP)
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" '
        'font-family="sans-serif" font-size="13">',
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        f'<text x="{LEFT}" y="{TOP - 16}">{escape(y_label)}</text>',
        f'<text x="{(LEFT + RIGHT) / 2}" y="{HEIGHT - 12}" text-anchor="middle">'
        "acknowledged appends per second (hollow: less than was offered)</text>",
    ]
    for tick in x_axis.list_ticks():
        x = x_axis.convert_value(tick)
        elements.append(f'<path d="M{x},{TOP}V{BOTTOM}" stroke="#ddd"/>')
        elements.append(f'<text x="{x}" y="{BOTTOM + 18}" text-anchor="middle">{tick:,}</text>')
    for tick in y_axis.list_ticks():
        y = y_axis.convert_value(tick)
        elements.append(f'<path d="M{LEFT},{y}H{RIGHT}" stroke="#ddd"/>')
        elements.append(f'<text x="{LEFT - 8}" y="{y + 4}" text-anchor="end">{tick:,}</text>')
    for index, (name, points) in enumerate(series):
        color = COLORS[index % len(COLORS)]
        elements += draw_series(points, color, x_axis, y_axis)
        elements.append(
            f'<text x="{LEFT + 10}" y="{TOP + 20 + 18 * index}" fill="{color}">{escape(name)}</text>'
        )
    return "\n".join([*elements, "</svg>"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path, metavar="REPORT")
    parser.add_argument("--latency", choices=["append", "delivery", "read"], default="append")
    parser.add_argument("--percentile", choices=["p50", "p99", "p999", "max"], default="p99")
    arguments = parser.parse_args()
    series = [
        read_series(path, f"{arguments.latency}_ms", arguments.percentile)
        for path in arguments.reports
    ]
    print(draw_plot(series, f"{arguments.latency} {arguments.percentile}, ms"))


if __name__ == "__main__":
    main()
