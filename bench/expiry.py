"""The workload and the checks of bench/expiry. Of each eleven rows, five are old, five are spam and one stays."""

import argparse
import itertools
import os
import random
import signal
import statistics
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

TABLETS = 30
ROWS_AN_INSERT = 100_000
SECONDS_BETWEEN_FAULTS = 10
STAYS = "id % 11 = 0"
IS_OLD = "id % 11 BETWEEN 1 AND 5"


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.over = threading.Event()
        self.refreshed: set[int] = set()
        self.write_millis: list[float] = []
        self.age_millis: list[float] = []
        self.misses = 0
        self.audits = 0
        self.faults = 0

    def start_nodes(self) -> None:
        command = [self.options.minitable, "cluster", "start", "--dir", self.options.cluster, "--base-port", self.options.port]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def connect(self) -> psycopg.Connection:
        return psycopg.connect(host="127.0.0.1", port=self.options.port, user="minitable", autocommit=True)

    def load(self, first: int) -> None:
        last = min(first + ROWS_AN_INSERT, self.options.rows) - 1
        with self.connect() as sql:
            sql.execute(
                f"""INSERT INTO pages SELECT id, now() - CASE WHEN {IS_OLD} THEN interval '91 days' ELSE interval '89 days' END,
                id % 11 > 5 FROM generate_series({first}, {last}) id""".encode()
            )

    def refresh(self) -> None:
        """Whichever old rows it reaches before the sweep must stay."""
        with self.connect() as sql:
            while not self.over.wait(0.01):
                key, start = 11 * random.randrange(self.options.rows // 11) + 1, time.monotonic()
                if sql.execute("UPDATE pages SET fetched = '2999-01-01' WHERE id = %s", [key]).rowcount:
                    self.refreshed.add(key)
                self.write_millis.append(1000 * (time.monotonic() - start))

    def analyse(self) -> None:
        with self.connect() as sql:
            while not self.over.wait(0.2):
                try:
                    query = "SELECT count(*), minitable_age_ms(), minitable_stale() FROM pages TABLESAMPLE BERNOULLI (1)"
                    [(_, age, is_stale)] = sql.execute(query)
                except psycopg.DatabaseError as failure:
                    print(f"a query failed: {failure}")
                    age, is_stale = None, True
                self.misses += is_stale
                if age is not None:
                    self.age_millis.append(age)

    def audit(self) -> None:
        with self.connect() as sql:
            is_last = False
            while not is_last:
                is_last = self.over.wait(3)
                try:
                    [(mismatches,)] = sql.execute("SELECT mismatches FROM minitable.audit('pages')")
                except psycopg.OperationalError as failure:
                    if is_last:
                        raise
                    print(f"an audit did not finish: {failure}")
                else:
                    require("mismatches in the sample", mismatches, 0)
                    self.audits += 1

    def strike(self) -> None:
        for turn in itertools.count():
            if self.options.calm or self.over.wait(SECONDS_BETWEEN_FAULTS):
                return
            pid = int((self.options.cluster / f"run/tablet-{turn % 3 + 1}/pid").read_text())
            os.kill(pid, signal.SIGSTOP if turn % 2 else signal.SIGKILL)
            time.sleep(2)
            if turn % 2:
                os.kill(pid, signal.SIGCONT)
            self.start_nodes()
            self.faults += 1

    def remove(self, sql: psycopg.Connection) -> None:
        share = 5 * (self.options.rows // 11)
        start = time.monotonic()
        sql.execute("ALTER TABLE pages SET (ttl_column = 'fetched', ttl = '90 days', ttl_every = '2 seconds')")
        for sampling in "TABLESAMPLE BERNOULLI (1)", "":
            while sql.execute(f"SELECT id FROM pages {sampling} WHERE fetched < now() - interval '90 days' LIMIT 1".encode()).rowcount:
                time.sleep(1)
        print(f"expired {share / (time.monotonic() - start):,.0f} rows a second", flush=True)
        sql.execute("ALTER TABLE pages RESET (ttl)")
        start = time.monotonic()
        require("rows deleted", sql.execute("DELETE FROM pages WHERE is_spam").rowcount, share)
        print(f"deleted {share / (time.monotonic() - start):,.0f} rows a second", flush=True)


def require(what: str, found: object, expected: object) -> None:
    if found != expected:
        raise SystemExit(f"{what}: {found}, not {expected}")


def spread(millis: list[float]) -> str:
    percentiles = statistics.quantiles(millis, n=100, method="inclusive")
    return f"{len(millis):,}: median {percentiles[49]:,.0f}, p99 {percentiles[98]:,.0f}, worst {max(millis):,.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("minitable")
    parser.add_argument("cluster", type=Path)
    parser.add_argument("port")
    parser.add_argument("--rows", type=lambda text: int(text) // 11 * 11, default=11_000_000)
    parser.add_argument("--calm", action="store_true", help="without faults")
    options = parser.parse_args()
    run = Run(options)
    run.start_nodes()
    with run.connect() as sql, ThreadPoolExecutor(4) as threads:
        splits = ",".join(str(options.rows * tablet // TABLETS) for tablet in range(1, TABLETS))
        columns = "id bigint PRIMARY KEY, fetched timestamptz, is_spam boolean"
        sql.execute(f"CREATE TABLE pages ({columns}) WITH (tablet_splits = '{{{splits}}}')".encode())
        starts = list(range(0, options.rows, ROWS_AN_INSERT))
        list(threads.map(run.load, random.sample(starts, len(starts))))
        sql.execute("CALL minitable.create_sample('pages', '1%', wait => true)")
        others = [threads.submit(work) for work in (run.refresh, run.analyse, run.audit, run.strike)]
        try:
            run.remove(sql)
        finally:
            run.over.set()
        for other in others:
            other.result()
        [left] = sql.execute(f"SELECT count(*) FILTER (WHERE {STAYS}), count(*), sum(id) FILTER (WHERE NOT {STAYS}) FROM pages".encode())
        staying = options.rows // 11
        require("the rows that are left", left, (staying, staying + len(run.refreshed), sum(run.refreshed) or None))
    print(f"{run.faults} faults; {run.audits} audits without drift; {len(run.refreshed):,} refreshed rows stayed")
    print(f"writes, {spread(run.write_millis)}")
    print(f"ages of answers, {spread(run.age_millis)}; {run.misses} failed or stale")


if __name__ == "__main__":
    main()
