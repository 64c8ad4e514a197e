"""The CPU that each panel takes on the largest sample, beside plain DuckDB and ClickHouse on static copies of its rows.

bench/dashboards runs this as its stage `costs`. It needs psycopg 3, and for the peers the Python packages duckdb and
sqlglot, and CHDB, a folder in which `npm install chdb` was run. PEERS=off leaves the peers out.

A panel is asked three times: first, then with another analyst's filters and window, and then as at first, a minute later.
A peer gets the first two as sqlglot translates them, twice each, and its better time counts. Where it fails or gives
another answer, it has no figure.
"""
import json
import math
import os
import random
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any

import psycopg

ROOT = Path(__file__).resolve().parent.parent
WORK, PORT, CORPUS, PERCENT = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4].removesuffix("%")
PEER_THREADS = 8
Rows = list[list[Any]]


def process_nanos(pid: int) -> int:
    """Of a process and its children, without the JVM's compiler threads."""
    try:
        total = time.clock_gettime_ns(~pid << 3 | 2)
        for task in Path(f"/proc/{pid}/task").iterdir():
            if "CompilerThre" in (task / "comm").read_text():
                total -= int((task / "schedstat").read_text().split()[0])
            total += sum(process_nanos(int(child)) for child in (task / "children").read_text().split())
        return total
    except (FileNotFoundError, ProcessLookupError):
        return process_nanos(pid) if Path(f"/proc/{pid}").exists() else 0


class Role:
    """The CPU of a role's nodes, less what they use in the idlest of some seconds. Work that ends meanwhile would flatter them."""

    def __init__(self, name: str):
        self.pids = [int(file.read_text()) for file in WORK.glob(f"cluster/run/{name}-*/pid")]
        self.idle_share = 0.0
        self.idle_share = min(self.share_of_a_second() for _ in range(8))

    def share_of_a_second(self) -> float:
        began = self.millis()
        time.sleep(1)
        return (self.millis() - began) / 1000

    def millis(self) -> float:
        return sum(map(process_nanos, self.pids)) / 1e6 - time.monotonic() * 1000 * self.idle_share


def connect(database: str) -> psycopg.Connection:
    return psycopg.connect(host="127.0.0.1", port=PORT, user="minitable", dbname=database, autocommit=True,
                           prepare_threshold=None, options="-c TimeZone=UTC -c statement_timeout=60s -c minitable.max_staleness=90s")


def statements(seed: int, elapsed_seconds: int) -> dict[str, str]:
    printed = subprocess.check_output(
        [ROOT / "bin/minitable", "panels", CORPUS, f"--seed={seed}", f"--elapsed-seconds={elapsed_seconds}"])
    return {each["panel"]: each["sql"] for each in json.loads(printed)}


def export() -> dict[str, tuple[Path, list[tuple[str, str]]]]:
    """Each table as a CSV file, with its columns and their types. The key's first column comes first."""
    tables = {}
    with connect("minitable") as source:
        source.execute("SET statement_timeout = 0; SET minitable.allow_large_scans = on")
        for (table,) in source.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'").fetchall():
            columns = source.execute("SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute"
                                     " WHERE attrelid = %s::regclass AND attnum > 0 ORDER BY attnum", [table]).fetchall()
            file = WORK / f"{table}.csv"
            subprocess.run(["psql", "-Xq", source.info.dsn.split(" options")[0], "-c", "SET minitable.allow_large_scans = on; SET statement_timeout = 0",
                            "-c", f"\\copy {table} TO '{file}' (FORMAT csv)"], check=True)
            tables[table] = file, columns
    return tables


def transpile(sql: str, dialect: str) -> str:
    import sqlglot
    return sqlglot.transpile(sql, read="postgres", write=dialect)[0]


class DuckDb:
    dialect = "duckdb"

    def __init__(self) -> None:
        import duckdb
        (WORK / "peer.duckdb").unlink(missing_ok=True)
        self.db = duckdb.connect(WORK / "peer.duckdb")
        self.db.execute("CREATE SCHEMA public; USE public; SET TimeZone = 'UTC'; SET integer_division = true")
        self.tables = []
        for table, (file, columns) in export().items():
            definitions = [f"{name} {'text' if kind.endswith('[]') else kind.replace('jsonb', 'json')}" for name, kind in columns]
            self.db.execute(f"CREATE TABLE {table} ({', '.join(definitions)})")
            self.db.execute(f"COPY {table} FROM '{file}' (HEADER false, ALLOW_QUOTED_NULLS false)")
            for name, kind in columns:
                if kind.endswith("[]"):
                    self.db.execute(f"ALTER TABLE {table} ALTER {name} TYPE {kind} USING ('[' || {name}[2:-2] || ']')::{kind}")
            file.unlink()
            self.tables.append(table)
        self.db.execute(f"CHECKPOINT; SET threads = {PEER_THREADS}")

    @staticmethod
    def translate(sql: str) -> str:
        return transpile(sql, "duckdb")

    def ask(self, sql: str) -> tuple[Rows, float]:
        began = time.process_time()
        self.db.execute(f"CREATE OR REPLACE TEMP TABLE answer AS {sql}")
        millis = (time.process_time() - began) * 1000
        return [list(row) for row in self.db.execute("SELECT COLUMNS(*)::text FROM answer").fetchall()], millis


class ClickHouse:
    """Its tables are merged to one part, in order of key, with dictionaries for the text columns that gain by one."""
    dialect = "clickhouse"
    TYPES = {"VARCHAR": "String", "SMALLINT": "Int16", "INTEGER": "Int32", "BIGINT": "Int64", "FLOAT": "Float32",
             "DOUBLE": "Float64", "BOOLEAN": "Bool", "DATE": "Date32", "TIMESTAMP": "DateTime64(6, 'UTC')",
             "TIMESTAMP WITH TIME ZONE": "DateTime64(6, 'UTC')", "BLOB": "String", "JSON": "String",
             "VARCHAR[]": "Array(String)", "INTEGER[]": "Array(Int32)", "BIGINT[]": "Array(Int64)"}

    def __init__(self, duck: DuckDb):
        self.start()
        self.ask("DROP DATABASE IF EXISTS public")
        self.ask("CREATE DATABASE public")
        for table in duck.tables:
            columns = []
            for name, kind, *_ in duck.db.execute(f"DESCRIBE {table}").fetchall():
                nulls, values = duck.db.execute(f"SELECT count(*) - count({name}), approx_count_distinct({name}) FROM {table}").fetchone()
                declared = f"Nullable({self.TYPES.get(kind, kind)})" if nulls and "[" not in kind else self.TYPES.get(kind, kind)
                columns.append(f"{name} LowCardinality({declared})" if kind == "VARCHAR" and values < 10_000 else f"{name} {declared}")
            file = WORK / f"{table}.parquet"
            duck.db.execute(f"COPY (SELECT COLUMNS(*) FROM {table}) TO '{file}'")
            self.ask(f"CREATE TABLE public.{table} ({', '.join(columns)}) ENGINE = MergeTree ORDER BY {columns[0].split()[0]}")
            self.ask(f"INSERT INTO public.{table} SELECT * FROM file('{file}', Parquet)")
            self.ask(f"OPTIMIZE TABLE public.{table} FINAL SETTINGS max_execution_time = 0")
            file.unlink()
        self.ask("USE public")

    @staticmethod
    def translate(sql: str) -> str:
        """Mends what sqlglot leaves in a form that ClickHouse lacks."""
        sql = re.sub(r"'(\d{4}-\d\d-\d\d)[T ]([\d:.]+)(Z|\+00)'", r"'\1 \2'", sql)
        sql = transpile(re.sub(r"(?i)to_timestamp\(('[^']*'), '[^']*'\)", r"\1", sql).replace("::jsonb", "").replace("::json", ""), "clickhouse")
        sql = re.sub(r"PERCENTILE_CONT\(([\d.]+)\) WITHIN GROUP \(ORDER BY ", r"quantileExactInclusive(\1)(", sql)
        sql = re.sub(r"PERCENTILE_DISC\(([\d.]+)\) WITHIN GROUP \(ORDER BY ", r"quantileExact(\1)(", sql)
        sql = re.sub(r"SPLIT_PART\(([\w.\"]+), ('.'), (\d+)\)", r"splitByChar(\2, \1, \3)[\3]", sql)
        return re.sub(r"STRING_TO_ARRAY\(([\w.\"]+), ('.')\)", r"if(\1 IS NULL, [], splitByChar(\2, assumeNotNull(\1)))", sql)

    def start(self) -> None:
        script = ROOT / "lab/src/main/resources/io/minitable/lab/panel/clickhouse.cjs"
        self.process = subprocess.Popen(["node", script, os.environ["CHDB"], WORK / "peer.clickhouse"], text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.micros = 0
        self.ask(f"SET max_threads = {PEER_THREADS}, join_use_nulls = 1, prefer_column_name_to_alias = 1, session_timezone = 'UTC',"
                 " cast_string_to_date_time_mode = 'best_effort', cast_keep_nullable = 1, use_query_condition_cache = 0")

    def ask(self, sql: str) -> tuple[Rows, float]:
        print(sql, file=self.process.stdin, flush=True)
        rows = []
        for line in self.process.stdout:
            if line.startswith("cpu_micros="):
                before, self.micros = self.micros, int(line.partition("=")[2])
                return rows, (self.micros - before) / 1000
            rows.append([None if cell == "\\N" else cell for cell in line.rstrip("\n").split("\t")])
        self.process.wait()
        self.start()
        self.ask("USE public")
        raise RuntimeError("ClickHouse refused the statement")


def agrees(ours: Rows, theirs: Rows) -> bool:
    """The same number of rows, and nearly the same total in each column of numbers, but for the scaling of counts and sums.

    The engines print other values differently.
    """
    def total(rows: Rows, column: int) -> float:
        return sum(float(row[column]) for row in rows if row[column] is not None)
    return len(ours) == len(theirs) and all(
        any(math.isclose(total(ours, column), scale * total(theirs, column), rel_tol=0.01) for scale in (1, 100 / float(PERCENT)))
        for column, value in enumerate(ours[0] if ours else []) if type(value) in (int, float, Decimal))


def peer_millis(peer: DuckDb | ClickHouse, sql: str, ours: Rows) -> float | None:
    try:
        translated = peer.translate(sql)
        (rows, first), (_, second) = peer.ask(translated), peer.ask(translated)
        return min(first, second) if agrees(ours, rows) else None
    except Exception:
        return None


def geometric_mean(values: list[float]) -> str:
    return f"{statistics.geometric_mean(values):.2f}" if values else "none"


def main() -> None:
    elapsed, seed = int((WORK / "elapsed").read_text()), random.randrange(1 << 30)
    rounds = {"first": statements(seed, elapsed), "other filters": statements(seed + 1, elapsed),
              "repeated": statements(seed, elapsed + 60)}
    shards, gateways = Role("sample"), Role("gateway")
    figures: dict[str, dict[str, float | None]] = {panel: {} for panel in rounds["first"]}
    answers: dict[tuple[str, str], Rows] = {}
    with connect(f"minitable@{PERCENT}pct") as sample:
        for way, panels in rounds.items():
            for panel, sql in panels.items():
                before = shards.millis(), gateways.millis(), time.monotonic()
                try:
                    answers[panel, way] = [list(row) for row in sample.execute(sql).fetchall()]
                except psycopg.Error as error:
                    print(f"{panel}, {way}: {error.sqlstate}", file=sys.stderr)
                    continue
                figures[panel][f"{way}: time"] = (time.monotonic() - before[2]) * 1000
                figures[panel][f"{way}: shards"] = max(0.1, shards.millis() - before[0])
                figures[panel][f"{way}: gateway"] = max(0.1, gateways.millis() - before[1])
    peers: list[DuckDb | ClickHouse] = []
    if os.environ.get("PEERS") != "off":
        peers.append(DuckDb())
        peers += [ClickHouse(peers[0])] if "CHDB" in os.environ else []
    for peer in peers:
        for (panel, way), rows in answers.items():
            if way != "repeated":
                figures[panel][f"{way}: {peer.dialect}"] = peer_millis(peer, rounds[way][panel], rows)
    report(figures, list(rounds), [peer.dialect for peer in peers])


def report(figures: dict[str, dict[str, float | None]], ways: list[str], peers: list[str]) -> None:
    columns = [f"{way}: {what}" for way in ways for what in ["time", "shards", "gateway", *(peers if way != "repeated" else [])]]
    show: Callable[[float | None], str] = lambda millis: "" if millis is None else f"{millis:.1f}"
    lines = [",".join([panel, *(show(row.get(column)) for column in columns)]) for panel, row in figures.items()]
    (WORK / "panel-costs.csv").write_text("\n".join([",".join(["panel", *columns]), *lines, ""]))
    print(f"Each panel's milliseconds are in {WORK / 'panel-costs.csv'}.")
    for column in columns:
        values = [row[column] for row in figures.values() if row.get(column)]
        print(f"{column}: {len(values)} panels, median {show(statistics.median(values) if values else None)} ms,"
              f" geometric mean {geometric_mean(values)}")
    for way in ways[:2] if peers else []:
        ratios = {panel: (row[f"{way}: shards"] + row[f"{way}: gateway"]) / min(theirs) for panel, row in figures.items()
                  if (theirs := [row[f"{way}: {peer}"] for peer in peers if row.get(f"{way}: {peer}")])}
        worst = ", ".join(f"{panel} {ratios[panel]:.1f}" for panel in sorted(ratios, key=ratios.get, reverse=True)[:5])
        print(f"{way}, against the better peer on {len(ratios)} panels: geometric mean {geometric_mean(list(ratios.values()))},"
              f" {sum(ratio > 1.5 for ratio in ratios.values())} over 1.5, worst {worst}")


if __name__ == "__main__":
    main()
