"""The workload and the checks of bench/history."""

import argparse
import random
import statistics
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

import psycopg

TABLETS = 12
ROWS_AN_INSERT = 50_000
ROWS_AN_UPDATE = 20
TIMES = 4
FIGURES = "lang, count(*), sum(bytes), sum(fetches)"
TREND = "SELECT as_of, lang, count(*), avg(bytes) FROM pages_history GROUP BY 1, 2"
CHANGED = """SELECT count(*) FROM pages_history old JOIN pages_history new USING (url)
    WHERE old.as_of = (SELECT min(as_of) FROM pages_history) AND new.as_of = (SELECT max(as_of) FROM pages_history)
    AND old.fetches <> new.fetches"""


def url_of(number: int) -> str:
    return f"{number % TABLETS:02}.example/some/longer/path/{number}"


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.over = threading.Event()
        self.phase = ""
        self.age_millis: defaultdict[str, list[float]] = defaultdict(list)
        self.write_millis: defaultdict[str, list[float]] = defaultdict(list)
        self.seconds: defaultdict[str, list[float]] = defaultdict(list)

    def connect(self) -> psycopg.Connection:
        return psycopg.connect(host="127.0.0.1", port=self.options.port, user="minitable", autocommit=True)

    def load(self, first: int) -> None:
        last = min(first + ROWS_AN_INSERT, self.options.rows) - 1
        with self.connect() as sql:
            sql.execute("SET minitable.atomic = off")
            sql.execute(
                f"""INSERT INTO pages SELECT lpad((i % {TABLETS})::text, 2, '0') || '.example/some/longer/path/' || i,
                'l' || i % 7 * (i % 5), 200, 1000 + i % 9973 * (i % 11), 0, md5(i::text) || md5((-i)::text)
                FROM generate_series({first}, {last}) i""".encode()
            )

    def write(self) -> None:
        with self.connect() as sql:
            sql.execute("SET minitable.atomic = off")
            while not self.over.wait(0.01):
                urls = [url_of(random.randrange(self.options.rows)) for _ in range(ROWS_AN_UPDATE)]
                start = time.monotonic()
                sql.execute("UPDATE pages SET fetches = fetches + 1 WHERE url = ANY(%s)", [urls])
                self.write_millis[self.phase].append(1000 * (time.monotonic() - start))

    def analyse(self) -> None:
        with self.connect() as sql:
            sql.execute("SELECT set_config('minitable.sample', %s, false)", [self.options.rate])
            while not self.over.wait(0.02):
                rows = sql.execute("SELECT minitable_age_ms(), lang, count(*) FROM pages GROUP BY lang").fetchall()
                self.age_millis[self.phase].append(rows[0][0])

    @contextmanager
    def timed(self, phase: str) -> Iterator[None]:
        self.phase, start = phase, time.monotonic()
        yield
        self.seconds[phase].append(time.monotonic() - start)
        self.phase = ""

    def keep_history(self, sql: psycopg.Connection, every: str, keep: str) -> None:
        sql.execute("CALL minitable.keep_history('pages', %s, %s::interval, %s::interval)", [self.options.rate, every, keep])

    def check_latest(self, sql: psycopg.Connection) -> None:
        [(as_of,)] = sql.execute("SELECT max(as_of) FROM minitable.history_times WHERE state = 'kept'")
        kept = sql.execute(f"SELECT {FIGURES} FROM pages_history WHERE as_of = %s GROUP BY 1 ORDER BY 1", [as_of]).fetchall()
        micros = (as_of - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)
        sql.execute(f"SET minitable.read_at = {micros}".encode())
        live = sql.execute(f"SELECT {FIGURES} FROM pages GROUP BY 1 ORDER BY 1").fetchall()
        sql.execute("RESET minitable.read_at")
        if kept != live:
            raise SystemExit(f"the time {as_of} has {kept}, and the live sample had {live}")

    def measure(self, sql: psycopg.Connection) -> None:
        sql.execute("SELECT set_config('minitable.sample', %s, false)", [self.options.rate])
        sql.execute("SET minitable.max_staleness = '10min'")
        time.sleep(15)
        for number in range(TIMES):
            with self.timed("calm"):
                time.sleep(8)
            # Periods count from 1970, so one of this length has just begun.
            every = f"{int(time.time()) - 1} seconds"
            with self.timed("a later time" if number else "the first time"):
                self.keep_history(sql, every, "36500 days")
            sql.execute("CALL minitable.stop_history('pages')")
            for phase in ("trend after a new time", "trend again", "trend again", "trend again"):
                with self.timed(phase):
                    sql.execute(TREND).fetchall()
            self.check_latest(sql)
        for _ in range(2):
            with self.timed("join of two times"):
                sql.execute(CHANGED).fetchall()
        [(rows,)] = sql.execute("SELECT max(sample_rows) FROM minitable.history_times")
        [(mismatches,)] = sql.execute("SELECT sum(mismatches) FROM minitable.audit('pages_history')")
        if mismatches:
            raise SystemExit(f"the audit found {mismatches} mismatches")
        # A time that is due every second is never quite done with, so copies and deletes follow each other.
        with self.timed("copies and expiry"):
            self.keep_history(sql, "1 second", "1 second")
            time.sleep(30)
        print(f"{self.options.rows} rows, and {rows} in each time")

    def report(self) -> None:
        for phase, seconds in self.seconds.items():
            line = f"{phase:24}{' '.join(f'{each:.3f}' for each in seconds[-4:]):30} s"
            for name, millis in (("live age", self.age_millis[phase]), ("writes", self.write_millis[phase])):
                if len(millis) >= 50:
                    cuts = statistics.quantiles(millis, n=100, method="inclusive")
                    line += f"  {name} p50 {cuts[49]:.0f} p99 {cuts[98]:.0f} max {max(millis):.0f} ms ({len(millis)})"
            print(line)


def main() -> None:
    parser = argparse.ArgumentParser()
    for name in ("minitable", "cluster", "port"):
        parser.add_argument(name)
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--rate", default="20%")
    parser.add_argument("--pace", help="gateway.history_bytes_per_second")
    options = parser.parse_args()
    start = [options.minitable, "cluster", "start", "--dir", options.cluster, "--base-port", options.port]
    subprocess.run([*start, "--set", "gateway.history_shortest_every=1s"], check=True, stdout=subprocess.DEVNULL)

    run = Run(options)
    with run.connect() as sql, ThreadPoolExecutor(4) as threads:
        splits = ",".join(f"{tablet:02}" for tablet in range(1, TABLETS))
        sql.execute(
            f"""CREATE TABLE pages (url text PRIMARY KEY, lang text, status integer, bytes integer, fetches integer, title text)
            WITH (tablet_splits = '{{{splits}}}')""".encode()
        )
        list(threads.map(run.load, range(0, options.rows, ROWS_AN_INSERT)))
        sql.execute("CALL minitable.create_sample('pages', %s, wait => true)", [options.rate])
        if options.pace:
            sql.execute(f"ALTER SYSTEM SET gateway.history_bytes_per_second = '{options.pace}'".encode())
        beside = [threads.submit(run.write), threads.submit(run.analyse)]
        try:
            run.measure(sql)
        finally:
            run.over.set()
        for each in beside:
            each.result()
    run.report()


if __name__ == "__main__":
    main()
