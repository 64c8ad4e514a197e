#!/usr/bin/python3
"""The gateway's CPU for a repeated panel, at a fixed rate and under auto, while its table is updated. It needs psycopg 3.

It starts a local cluster in FOLDER, and loads a million rows there unless an earlier run has. The figures leave out the JVM's
compiler threads, and what the gateway spends when it is idle. Each is the median of the rounds after the first half, with their range.
"""
import argparse
import random
import re
import statistics
import subprocess
import threading
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psycopg

ROWS = 1_000_000
START = datetime(2026, 1, 1, tzinfo=UTC)
# A window moves by a second with each refresh.
WINDOW = "fetched >= '{since}' AND fetched < '{until}'"
PANELS = {
    "count": "SELECT https, count(*) FROM pages GROUP BY 1 ORDER BY 1",
    "sum": "SELECT https, count(*), sum(fetch_ms) FROM pages GROUP BY 1 ORDER BY 1",
    "sum in a window": f"SELECT https, count(*), sum(fetch_ms) FROM pages WHERE {WINDOW} GROUP BY 1 ORDER BY 1",
    "series of means": f"""SELECT date_trunc('day', fetched) AS time, round(avg(fetch_ms), 1) AS ms, sum(bytes) / 1e6 AS megabytes
                           FROM pages WHERE {WINDOW} AND lang IN ('l0', 'l1', 'l2') GROUP BY 1 ORDER BY 1""",
}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("--minitable", default=str(Path(__file__).resolve().parent.parent / "bin/minitable"))
parser.add_argument("--base-port", type=int, default=7400)
parser.add_argument("--panels", default="", help="a pattern for their names, such as 'sum.*auto'")
parser.add_argument("--rounds", type=int, default=6)
parser.add_argument("--seconds", type=float, default=3, help="for each panel in each round")
options = parser.parse_args()


def cluster(*arguments: str) -> None:
    subprocess.run([options.minitable, "cluster", *arguments, "--dir", options.folder], check=True, stdout=subprocess.DEVNULL)


def connect(rate: str = "off", gateway: int = 0) -> psycopg.Connection:
    connection = psycopg.connect(host="127.0.0.1", port=options.base_port + gateway, user="minitable", dbname="minitable", autocommit=True,
                                 prepare_threshold=None)
    connection.execute(f"SET minitable.sample = '{rate}'")
    return connection


def load(admin: psycopg.Connection) -> None:
    admin.execute("""CREATE TABLE pages (id bigint PRIMARY KEY, https boolean, lang text, fetch_ms integer, bytes integer, fetched timestamptz)
                     WITH (tablet_splits = '{250000,500000,750000}')""")
    admin.execute(f"""INSERT INTO pages SELECT i, i % 5 > 0, 'l' || i % 4, 20 - 300 * ln(1 - random()), 1000 + 9000 * random(),
                      timestamptz '{START}' + i * interval '1 second' FROM generate_series(1, {ROWS}) i""")
    for rate in ("1%", "10%"):
        admin.execute(f"CALL minitable.create_sample('pages', '{rate}', wait => true)")


def update_for_ever() -> None:
    """0.3% of the rows a minute, through the other gateway."""
    with connect(gateway=1) as writer:
        while not has_ended.wait(0.1):
            ids = ", ".join(str(random.randint(1, ROWS)) for _ in range(5))
            writer.execute(f"UPDATE pages SET fetch_ms = {int(20 + random.expovariate(1 / 300))} WHERE id IN ({ids})")


def gateway_millis() -> float:
    pid = int((options.folder / "run/gateway-1/pid").read_text())
    nanos = time.clock_gettime_ns(~pid << 3 | 2)
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            if "CompilerThre" in (task / "comm").read_text():
                nanos -= int((task / "schedstat").read_text().split()[0])
        except OSError:
            pass
    return nanos / 1e6


def measure(work: Callable[[], None]) -> tuple[float, float, int]:
    """The gateway's CPU and the time in all, in ms, and how often the work was done."""
    cpu, began, count = gateway_millis(), time.monotonic(), 0
    while time.monotonic() - began < options.seconds:
        work()
        count += 1
    return gateway_millis() - cpu, 1000 * (time.monotonic() - began), count


def refresher(sql: str, rate: str) -> Callable[[], None]:
    """It checks each answer's figures against the source's, with room for the sample's error."""
    connection, refreshes = connect(rate), iter(range(10**9))

    def at(seconds: int) -> str:
        since = START + timedelta(hours=36, seconds=seconds % 1000)
        return sql.format(since=since, until=since + timedelta(days=6))

    with connect() as source:
        source.execute("SET minitable.allow_large_scans = on")
        exact = source.execute(at(500)).fetchall()

    def refresh() -> None:
        rows = connection.execute(at(next(refreshes))).fetchall()
        assert [row[0] for row in rows] == [row[0] for row in exact], rows
        assert all(abs(float(a) / float(b) - 1) < 0.1 for row, true in zip(rows, exact) for a, b in zip(row[1:], true[1:])), rows

    return refresh


is_new = not options.folder.exists()
has_ended = threading.Event()
cluster("start", "--base-port", str(options.base_port))
try:
    if is_new:
        load(connect())
    panels = {f"{name}, {rate}": refresher(sql, rate) for name, sql in PANELS.items() for rate in ("10%", "auto")
              if re.search(options.panels, f"{name}, {rate}")}
    threading.Thread(target=update_for_ever, daemon=True).start()
    results: dict[str, list[tuple[float, float]]] = {name: [] for name in panels}
    for _ in range(options.rounds):
        idle_cpu, idle_time, _ = measure(lambda: time.sleep(0.1))
        for name, panel in panels.items():
            cpu, elapsed, count = measure(panel)
            results[name].append(((cpu - idle_cpu * elapsed / idle_time) / count, elapsed / count))
    for name, rounds in results.items():
        cpus, times = zip(*rounds[len(rounds) // 2:])
        print(f"{name:24} CPU {statistics.median(cpus):.2f} ms ({min(cpus):.2f} to {max(cpus):.2f}), time {statistics.median(times):.2f} ms")
finally:
    has_ended.set()
    time.sleep(0.3)
    cluster("stop")
