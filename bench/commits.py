"""The measurements of bench/commits, against one running cluster.

A team has one row in each tablet. A commit gives all its rows one version, so an answer in which a team has two shows half a commit.
"""

import argparse
import contextlib
import multiprocessing
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import psycopg

TABLETS = 10
COMMITS_A_SECOND = 100
WRITERS = 20
PANEL_PAUSE_SECONDS = 0.01
BODY = "abcdefghij" * 10
AFTERMATH_SECONDS = 5
LOADERS = 120
CROWDED_TABLETS = 160


@dataclass
class Setup:
    address: str
    rate: str
    rows: int
    seconds: int
    rounds: int

    def connect(self, sample: str = "off") -> psycopg.Connection:
        sql = psycopg.connect(self.address, autocommit=True)
        sql.execute(f"SET minitable.allow_large_scans = on; SET minitable.sample = '{sample}'".encode())
        return sql

    @property
    def teams(self) -> int:
        return self.rows // TABLETS

    @property
    def sampled(self) -> str:
        return f"docs TABLESAMPLE BERNOULLI ({self.rate.rstrip('%')})"


def require(holds: bool, complaint: str) -> None:
    if not holds:
        raise AssertionError(complaint)


def spread(millis: list[float]) -> str:
    ordered = sorted(millis)
    return "p50 {:5.0f}  p99 {:5.0f}  max {:5.0f}".format(*(ordered[int(q * (len(ordered) - 1))] for q in (0.5, 0.99, 1)))


def timed_millis(work: Callable[[], object]) -> float:
    start = time.monotonic()
    work()
    return (time.monotonic() - start) * 1e3


def create(setup: Setup, sql: psycopg.Connection, tablets: int = TABLETS) -> None:
    splits = ",".join(str(setup.rows * tablet // tablets) for tablet in range(1, tablets))
    sql.execute("DROP TABLE IF EXISTS docs")
    columns = "id bigint PRIMARY KEY, team bigint, version bigint, body text"
    sql.execute(f"CREATE TABLE docs ({columns}) WITH (tablet_splits = '{{{splits}}}')".encode())
    sql.execute(f"CALL minitable.create_sample('docs', '{setup.rate}', wait => true)".encode())


def load(setup: Setup, sql: psycopg.Connection) -> None:
    with sql.cursor().copy("COPY docs FROM STDIN") as stream:
        for first in range(0, setup.rows, 1_000):
            keys = range(first, min(first + 1_000, setup.rows))
            stream.write("".join(f"{key}\t{key % setup.teams}\t1\t{BODY}\n" for key in keys))


def sampled_keys(setup: Setup, sql: psycopg.Connection) -> set[int]:
    (loaded_at,) = sql.execute("SELECT _commit_ts FROM docs WHERE id = 0").fetchone()
    sql.execute(f"SET minitable.min_watermark = {loaded_at}".encode())
    return {key for (key,) in sql.execute(f"SELECT id FROM {setup.sampled}".encode())}


def commit(sql: psycopg.Connection, team: int, keys: list[int], version: int) -> None:
    """The rows are replaced without being read, so the time is the commit's own."""
    rows = ", ".join(["(%s, %s, %s, %s)"] * len(keys))
    update = "team = excluded.team, version = excluded.version, body = excluded.body"
    values = [value for key in keys for value in (key, team, version, BODY)]
    sql.execute(f"INSERT INTO docs VALUES {rows} ON CONFLICT (id) DO UPDATE SET {update}".encode(), values)


@dataclass
class Panel:
    """A query whose last column is the answer's age. `is_whole` judges the others."""

    name: str
    sample: str
    query: str
    is_whole: Callable[..., bool] = lambda *_: True


def ask(setup: Setup, panel: Panel, stop, results) -> None:
    ages, times, broken, blanks = [], [], [], 0
    with setup.connect(panel.sample) as sql:
        while not stop.is_set():
            start = time.monotonic()
            *answer, age = sql.execute(panel.query.encode()).fetchone()
            times.append((time.monotonic() - start) * 1e3)
            ages.append(age)
            broken += [] if panel.is_whole(*answer) else [answer]
            blanks += answer[0] is not None and answer[-1] is None and panel.sample != "off"
            time.sleep(PANEL_PAUSE_SECONDS)
    results.put((ages, times, broken, blanks))


@contextlib.contextmanager
def analysts(setup: Setup, label: str, panels: list[Panel]) -> Iterator[None]:
    """Each panel has a process of its own, so that the writers' Python does not delay it."""
    forked = multiprocessing.get_context("fork")
    stop, queues = forked.Event(), [forked.Queue() for _ in panels]
    processes = [forked.Process(target=ask, args=(setup, panel, stop, queue)) for panel, queue in zip(panels, queues)]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        stop.set()
    for panel, queue, process in zip(panels, queues, processes):
        ages, times, broken, blanks = queue.get(timeout=60)
        process.join()
        require(not broken, f"{panel.name} gave wrong answers: {broken[:3]}")
        age = "" if ages[0] is None else f"  age {spread(ages)}"
        unbounded = f"  {blanks} without bounds" if blanks else ""
        print(f"{label:26} {panel.name:7} {len(times):5} answers  time {spread(times)}{age}{unbounded}", flush=True)


def latency(setup: Setup, sql: psycopg.Connection) -> None:
    create(setup, sql)
    load(setup, sql)
    sampled = sampled_keys(setup, sql)
    teams = [[team + tablet * setup.teams for tablet in range(4)] for team in range(setup.teams)]
    kinds = {
        "no sampled row": [keys for keys in teams if sampled.isdisjoint(keys)],
        "a sampled row": [keys for keys in teams if not sampled.isdisjoint(keys)],
    }
    written = {}
    for round_ in range(setup.rounds + 1):
        for name, choices in kinds.items():
            times, end = [], time.monotonic() + setup.seconds / 4
            while time.monotonic() < end:
                keys, version = random.choice(choices), random.randrange(2, 10**6)
                times.append(timed_millis(lambda: commit(sql, keys[0], keys, version)))
                written[keys[0]] = version
            if round_:
                print(f"four tablets, {name:20} {len(times):5} commits  time {spread(times)}", flush=True)
    found = sql.execute("SELECT count(*), sum(version) FROM docs WHERE version > 1").fetchone()
    require(found == (4 * len(written), 4 * sum(written.values())), f"the commits left {found}")


def write_steadily(setup: Setup, teams: list[tuple[int, list[int]]]) -> list[float]:
    """Commits begin on a schedule, however long the earlier ones take. Writers share no team."""
    start = time.monotonic() + 0.5

    def write(writer: int) -> list[float]:
        times, own = [], teams[writer::WRITERS]
        with setup.connect() as sql:
            for number in range(writer, setup.seconds * COMMITS_A_SECOND, WRITERS):
                due = start + number / COMMITS_A_SECOND
                time.sleep(max(0.0, due - time.monotonic()))
                commit(sql, *random.choice(own), random.randrange(2, 10**6))
                times.append((time.monotonic() - due) * 1e3)
        return times

    with ThreadPoolExecutor(WRITERS) as pool:
        return [each for times in pool.map(write, range(WRITERS)) for each in times]


def stream(setup: Setup, sql: psycopg.Connection) -> None:
    create(setup, sql)
    load(setup, sql)
    by_tablet: list[list[int]] = [[] for _ in range(TABLETS)]
    for key in sorted(sampled_keys(setup, sql)):
        by_tablet[key // setup.teams].append(key)
    streams = {
        "no commits": [],
        "commits of any rows": [(team, list(range(team, setup.rows, setup.teams))) for team in range(setup.teams)],
        "commits of sampled rows": [(-1 - team, list(keys)) for team, keys in enumerate(zip(*by_tablet))],
    }
    halves = "FROM (SELECT team FROM {} GROUP BY team HAVING min(version) <> max(version)) AS halves"
    panels = [
        Panel("halves", "off", f"SELECT count(*), minitable_age_ms() {halves.format(setup.sampled)}", lambda count: count == 0),
        bounded_sum(setup),
    ]
    for round_ in range(setup.rounds + 1):
        for name, teams in streams.items():
            with analysts(setup, name if round_ else "(warming up)", panels):
                times = write_steadily(setup, teams) if teams else time.sleep(setup.seconds)
            if times and round_:
                print(f"{name:26} {'writers':7} {len(times):5} commits  time {spread(times)}", flush=True)
    require(sql.execute(f"SELECT count(*) {halves.format('docs')}".encode()).fetchone() == (0,), "the source has half a commit")


def bounded_sum(setup: Setup) -> Panel:
    """Its bounds need the outliers that the tablets track."""
    query = "SELECT sum(version), minitable_high(sum(version)), minitable_age_ms() FROM docs"
    return Panel("bounds", setup.rate, query)


def large(setup: Setup, sql: psycopg.Connection) -> None:
    create(setup, sql)
    load(setup, sql)
    sampled = len(sampled_keys(setup, sql))
    figures = "count(*), min(version), max(version)"
    ends = f"docs WHERE id IN (0, {setup.rows // 2}, {setup.rows - 1})"
    panels = [
        Panel("sample", "off", f"SELECT {figures}, minitable_age_ms() FROM {setup.sampled}", lambda n, a, b: n in (0, sampled) and a == b),
        bounded_sum(setup),
        Panel("source", "off", f"SELECT {figures}, NULL FROM {ends}", lambda n, a, b: n in (0, 3) and a == b),
    ]
    commits = {
        "COPY": lambda: load(setup, sql),
        "UPDATE": lambda: sql.execute("UPDATE docs SET version = version + 1"),
    }
    for _ in range(setup.rounds):
        create(setup, sql)
        with setup.connect(setup.rate) as analyst:
            analyst.execute(bounded_sum(setup).query.encode())
        for name, work in commits.items():
            with analysts(setup, f"{name} of {setup.rows:,} rows", panels):
                print(f"{name} took {timed_millis(work) / 1e3:.1f} s", flush=True)
                time.sleep(AFTERMATH_SECONDS)
        sampled_keys(setup, sql)
        for rows, count in ("docs", setup.rows), (setup.sampled, sampled):
            found = sql.execute(f"SELECT {figures} FROM {rows}".encode()).fetchone()
            require(found == (count, 2, 2), f"{rows} has {found}")


def crowd(setup: Setup, sql: psycopg.Connection) -> None:
    """No two loads share a key, and each of their batches has rows for every tablet."""
    create(setup, sql, CROWDED_TABLETS)
    loads = LOADERS * setup.rounds

    def copy(team: int) -> float | str:
        keys = list(range(team, setup.rows, loads))
        random.shuffle(keys)
        text = "".join(f"{key}\t{team}\t1\t{BODY}\n" for key in keys)
        start = time.monotonic()
        try:
            with setup.connect() as own, own.cursor().copy("COPY docs FROM STDIN") as stream:
                stream.write(text)
        except psycopg.Error as error:
            return f"{error.sqlstate} {error.diag.message_primary}"
        return (time.monotonic() - start) * 1e3

    start = time.monotonic()
    with ThreadPoolExecutor(LOADERS) as pool:
        results = list(pool.map(copy, range(loads)))
    failures = [result for result in results if isinstance(result, str)]
    require(not failures, f"{len(failures)} of {loads} loads failed in {time.monotonic() - start:.0f} s: {failures[:5]}")
    print(f"{loads} loads took {time.monotonic() - start:.1f} s  each {spread(results)}", flush=True)
    found = sql.execute("SELECT count(*), count(DISTINCT (team, _commit_ts)) FROM docs").fetchone()
    require(found == (setup.rows, loads), f"the loads left {found}")
    print(f"all rows were in place after {time.monotonic() - start:.1f} s", flush=True)


def main() -> None:
    stages = {"latency": latency, "stream": stream, "large": large, "crowd": crowd}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address")
    parser.add_argument("--rate", default="1%")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("stages", nargs="*")
    options = parser.parse_intermixed_args()
    if unknown := set(options.stages) - set(stages):
        parser.error(f"no such stage: {', '.join(unknown)}")
    setup = Setup(options.address, options.rate, options.rows, options.seconds, options.rounds)
    with setup.connect() as sql:
        for stage in options.stages or stages:
            stages[stage](setup, sql)


if __name__ == "__main__":
    main()
