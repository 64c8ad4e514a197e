#!/usr/bin/env python3
"""Sums up, role by role, what machines.py collected: how often nodes stalled, and any of their metrics.

'minitable report' gives the clients' side of the same folders, for the same --from and --until.
"""

import argparse
import gzip
import json
import math
import re
import statistics
import zlib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

STALL_MILLIS = (25, 50, 100, 250, 500, 1000)
COUNTER = re.compile(r"_(total|count|sum|bucket)(\{|$)")


@dataclass
class Source:
    """A node or a machine, over the chosen stretch of time."""

    name: str
    seconds: float = 0
    increases: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    peaks: dict[str, float] = field(default_factory=dict)
    pause_millis: list[float] = field(default_factory=list)

    def add(self, seconds: float, before: dict[str, float], changed: dict[str, float]) -> None:
        self.seconds += seconds
        restarted = changed.get("cpu_seconds_total", math.inf) < before.get("cpu_seconds_total", 0)
        for series, value in (before | changed).items():
            if COUNTER.search(series):
                self.increases[series] += changed.get(series, 0) if restarted else max(0, value - before.get(series, 0))
            else:
                self.peaks[series] = max(value, self.peaks.get(series, value))

    def figures(self) -> dict[str, float]:
        return self.peaks | {f"{series} a second": increase / self.seconds for series, increase in self.increases.items()}

    def stalls_over(self, millis: int) -> int:
        def within(bound: str) -> float:
            return sum(count for series, count in self.increases.items() if series.startswith("loop_delay_") and f'le="{bound}"' in series)

        return round(within("+Inf") - within(str(millis / 1000)))


def read(folder: Path, start: float, end: float) -> list[Source]:
    sources: dict[str, Source] = {}
    for file in folder.rglob("*.metrics.gz"):
        times: dict[str, float] = {}
        values: defaultdict[str, dict[str, float]] = defaultdict(dict)
        # The file was copied while it was being written, so it has no trailer, and its last line may be cut short.
        for line in zlib.decompressobj(wbits=31).decompress(file.read_bytes()).split(b"\n")[:-1]:
            at, name, changed = json.loads(line)
            if name in times and start <= (times[name] + at) / 2 < end:
                sources.setdefault(name, Source(name)).add(at - times[name], values[name], changed)
            times[name] = at
            values[name] |= changed
    for file in folder.rglob("pauses.json.gz"):
        for name, pauses in json.loads(gzip.decompress(file.read_bytes())).items():
            if name in sources:
                sources[name].pause_millis += [millis for at, millis in pauses if start <= at < end]
    return list(sources.values())


def print_stalls(nodes: list[Source]) -> None:
    pauses = [millis for node in nodes for millis in node.pause_millis]
    print(f"  over {'; '.join(map(str, STALL_MILLIS))} ms")
    print("    stalls of the loop:", "; ".join(str(sum(node.stalls_over(bound) for node in nodes)) for bound in STALL_MILLIS))
    print("    pauses to collect garbage:", "; ".join(str(sum(millis > bound for millis in pauses)) for bound in STALL_MILLIS), end="")
    print(f", of {len(pauses)} with a median of {statistics.median(pauses or [0]):.0f} ms")
    worst = Counter({node.name: node.stalls_over(100) for node in nodes}).most_common(5)
    print("    most stalls over 100 ms:", ", ".join(f"{name} {count}" for name, count in worst if count) or "none")


def print_metrics(sources: list[Source], pattern: str) -> None:
    by_series: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for source in sources:
        for series, figure in source.figures().items():
            by_series[series][source.name] = figure
    for series, figures in sorted(by_series.items()):
        if re.search(pattern, series) and any(figures.values()):
            most, name = max((figure, name) for name, figure in figures.items())
            print(f"  {series}: least {min(figures.values()):.3g}, mean {statistics.mean(figures.values()):.3g}, most {most:.3g} on {name}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="holds every machine's results, at any depth")
    parser.add_argument("--from", dest="start", type=float, default=0, help="in seconds since the Unix epoch")
    parser.add_argument("--until", dest="end", type=float, default=math.inf)
    parser.add_argument("--metrics", default="cpu_.*total|^lag_seconds.*0.99", help="a pattern. Counters give their rates, and the others their peaks.")
    options = parser.parse_args()
    by_kind: defaultdict[str, list[Source]] = defaultdict(list)
    for source in read(options.folder, options.start, options.end):
        by_kind[source.name.rsplit("-", 1)[0]].append(source)
    for kind, sources in sorted(by_kind.items()):
        print(f"{kind}: {len(sources)}, for {sum(source.seconds for source in sources) / 3600:.2f} hours in all")
        if not kind.startswith("machine"):
            print_stalls(sources)
        print_metrics(sources, options.metrics)


if __name__ == "__main__":
    main()
