"""The stages and the checks of bench/schema-costs."""

import argparse
import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

WRITERS = 8
COUNTS = 10
BODY_BYTES = 60_000
SMALL_ROWS = 1_000


class Bench:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.sql = self.connect()
        self.random = random.Random()

    def connect(self) -> psycopg.Connection:
        options = "-c minitable.allow_large_scans=on"
        return psycopg.connect(host="127.0.0.1", port=self.options.port, user="minitable", autocommit=True, options=options)

    def value(self, query: str) -> object:
        return self.sql.execute(query.encode()).fetchall()[0][0]

    def run(self, statements: str) -> None:
        self.sql.execute(statements.encode())

    def usage(self, role: str) -> tuple[float, int]:
        """The CPU seconds that the servers of a role have used, and the bytes that they have written to disk."""
        seconds, written = 0.0, 0
        for pid_file in Path(self.options.cluster, "run").glob(f"{role}-*/pid"):
            process = Path("/proc", pid_file.read_text().strip())
            seconds += sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")
            written += int((process / "io").read_text().split("write_bytes: ")[1].split()[0])
        return seconds, written

    def stage(self, name: str, rows: int, work: Callable[[], object]) -> None:
        before, start = [self.usage("tablet"), self.usage("sample")], time.monotonic()
        work()
        line = f"{name:48} {time.monotonic() - start:8.3f} s"
        for role, (seconds, written) in zip(("tablet", "sample"), before):
            now = self.usage(role)
            line += f" | {role} {(now[0] - seconds) / rows * 1e6:6.0f} us {(now[1] - written) / rows / 1e3:6.1f} kB" * (rows > 1)
        print(line, flush=True)

    def each_row(self, statement: str, values: Callable[[int], list[object]]) -> None:
        def write(first: int) -> None:
            with self.connect() as sql:
                for key in range(first, self.options.wide_rows, WRITERS):
                    assert sql.execute(statement.encode(), values(key), prepare=True).rowcount == 1

        with ThreadPoolExecutor(WRITERS) as writers:
            list(writers.map(write, range(WRITERS)))

    def await_shards(self, table: str) -> None:
        time.sleep(0.5)
        while self.value(f"SELECT count(*) FROM minitable.shards WHERE table_name = '{table}' AND state = 'building'"):
            time.sleep(0.05)

    def wide(self, label: str, body_bytes: int, unsampled: str) -> None:
        rows = self.options.wide_rows
        words = [self.random.randbytes(self.random.randint(1, 5)).hex() for _ in range(2_000)]
        text = " ".join(self.random.choices(words, weights=[1 / rank for rank in range(1, 2_001)], k=2_000_000))

        def page(key: int) -> list[object]:
            start = self.random.randrange(len(text) - body_bytes)
            return [key, text[start : start + body_bytes]]

        def count() -> None:
            for _ in range(COUNTS):
                assert self.sql.execute("SELECT status, count(*) FROM pages GROUP BY 1").fetchall() == [(2, rows)]

        def change(option: str) -> None:
            self.run(f"ALTER TABLE pages SET (unsampled = '{option}')")
            self.await_shards("pages")

        increment = "UPDATE pages SET status = %s WHERE id = %s"
        self.run(f"CREATE TABLE pages (id int PRIMARY KEY, status int DEFAULT 0, body text) WITH (unsampled = '{unsampled}')")
        self.stage(f"{label}: insert", rows, lambda: self.each_row("INSERT INTO pages (id, body) VALUES (%s, %s)", page))
        self.stage(f"{label}: set a number", rows, lambda: self.each_row(increment, lambda key: [1, key]))
        self.stage(f"{label}: backfill 100%", rows, lambda: self.run("CALL minitable.create_sample('pages', '100%', wait => true)"))
        self.stage(f"{label}: set a number, sampled", rows, lambda: self.each_row(increment, lambda key: [2, key]))
        count()
        self.stage(f"{label}: {COUNTS} exact counts", rows * COUNTS, count)
        if unsampled:
            self.stage(f"{label}: sample the body again", rows, lambda: change(""))
            assert self.value("SELECT sum(length(body)) FROM pages TABLESAMPLE BERNOULLI (100)") == rows * body_bytes
            self.stage(f"{label}: leave it out again", rows, lambda: change(unsampled))
        assert self.value("SELECT mismatches FROM minitable.audit('pages')") == 0
        self.run("DROP TABLE pages")

    def tools(self, rows: int) -> None:
        def stage(name: str, statements: str, cost_rows: int = 1) -> None:
            self.stage(f"{rows} rows: {name}", cost_rows, lambda: self.run(statements))

        self.run("CREATE TABLE loaded (id int, size int, note text); CREATE TABLE revision (id text PRIMARY KEY)")
        self.run("INSERT INTO revision VALUES ('a')")
        stage("load", f"INSERT INTO loaded SELECT n, 1, md5(n::text) FROM generate_series(1, {rows}) n", rows)
        stage("ANALYZE", "ANALYZE loaded")
        stage("CREATE TEMP VIEW", "CREATE TEMP VIEW sizes AS SELECT sum(size) FROM loaded")
        stage("ADD PRIMARY KEY", "ALTER TABLE loaded ADD PRIMARY KEY (id)", rows)
        stage("UPDATE of one key", "UPDATE loaded SET id = 0 WHERE id = 1")
        stage("UPDATE of a tenth of the keys", "UPDATE loaded SET id = -id WHERE id % 10 = 5", rows // 10)
        stage(
            "a revision that adds and renames",
            "BEGIN; ALTER TABLE loaded ADD etag text; ALTER TABLE loaded RENAME size TO bytes; UPDATE revision SET id = 'b'; COMMIT",
        )
        assert self.value("SELECT * FROM sizes") == rows
        assert self.value("SELECT count(*) FROM loaded WHERE id <= 0 AND etag IS NULL") == rows // 10 + 1
        self.run("DROP TABLE loaded, revision CASCADE")


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("cluster")
    parser.add_argument("port")
    parser.add_argument("--only", choices=["wide", "tools"])
    parser.add_argument("--wide-rows", type=int, default=4_000)
    parser.add_argument("--rows", type=int, default=1_000_000)
    options = parser.parse_args()
    bench = Bench(options)

    print("Beside each time: the servers' CPU and disk writes for a row.")
    if options.only != "tools":
        bench.wide("40 B, cold", 40, "")
        bench.wide("40 B", 40, "")
        bench.wide("60 kB", BODY_BYTES, "")
        bench.wide("60 kB unsampled", BODY_BYTES, "body")
    if options.only != "wide":
        for rows in (SMALL_ROWS, SMALL_ROWS, options.rows):
            bench.tools(rows)


if __name__ == "__main__":
    main()
