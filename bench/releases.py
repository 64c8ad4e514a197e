#!/usr/bin/env python3
"""Runs the same dashboards and churn on several releases, with one load generator for all.

  bench/releases.py FOLDER load NAME=CHECKOUT...     loads this checkout, as 'this', and gives each other one the same rows
  bench/releases.py FOLDER run NAME --seed N         starts a copy of one's loaded cluster, runs the load and checks the answers

The set-up is that of bench/dashboards, on bench/mobile-network. The first release has no jsonb or array columns, so those two are left out,
with the panels that read them and three whose form it refuses. No Java client can talk to all releases, so the churn is SQL. The analysts and the check are this
checkout's 'minitable workload', whose own client only reads the tables' definitions, from an empty cluster.

It needs Linux, psql, a python3 with psycopg 3, and PostgreSQL 18 (.ci/install-postgres).
"""
import argparse
import gzip
import json
import os
import random
import re
import selectors
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import datetime, timedelta
from pathlib import Path

import psycopg

THIS = Path(__file__).resolve().parent.parent
RATES = ["1%", "0.1%", "0.01%"]
TABLE = "usage_records"
LEFT_OUT = re.compile(r"\b(bundles|rating|five_g_pivot|subscriber_facts|sessions_above_their_app)\b")
UPDATED = ["started_at", "cell_id", "handset_id", "duration_s", "bytes_down", "bytes_up", "setup_ms", "rsrp_dbm", "throughput_mbps", "release_cause", "charge"]
TABLETS, WRITERS = 12, 96
CHURN_A_SECOND = 0.003 / 60
LONGEST_RUN_SECONDS = 300
CORES = sorted(os.sched_getaffinity(0))

Row = dict[str, str | None]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    commands = parser.add_subparsers(dest="command", required=True)
    add = commands.add_parser("load").add_argument
    add("releases", nargs="*", metavar="NAME=CHECKOUT")
    add("--rows", type=int, default=20_000_000)
    add = commands.add_parser("run").add_argument
    add("name")
    add("--seed", type=int, required=True, help="decides the analysts and the changes")
    add("--sample-cores", type=int, default=4)
    add("--analysts", type=int, default=300)
    add("--warm-up-seconds", type=int, default=60)
    add("--seconds", type=int, default=60)
    add("--checked-rate", choices=RATES, default=RATES[0])
    add("--postgres", type=Path, default=THIS / ".tools/postgres/bin")
    return parser.parse_args()


def on(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]


class Cluster:
    def __init__(self, checkout: Path, folder: Path, port: int) -> None:
        self.launcher, self.folder, self.port = checkout / "bin/minitable", folder, port

    def start(self, cores: list[int]) -> None:
        """A node inherits the cores of the command that starts it, and sizes its threads by them."""
        subprocess.check_call(on(cores, self.launcher, "cluster", "start", "--dir", self.folder, "--base-port", self.port,
                                 "--set", "controller.tablet_replicas=1", "--set", "controller.shard_rows=25000000"), stdout=subprocess.DEVNULL)

    @contextmanager
    def running(self, cores: list[int]) -> Iterator[None]:
        try:
            self.start(cores)
            yield
        finally:
            subprocess.call([self.launcher, "cluster", "stop", "--dir", self.folder], stdout=subprocess.DEVNULL)

    def pids(self, role: str) -> list[int]:
        return [int(file.read_text()) for file in sorted(self.folder.glob(f"run/{role}-*/pid"))]

    def controllers(self) -> str:
        return re.findall(r"--join[=\0]([^\0]+)", Path(f"/proc/{self.pids('controller')[0]}/cmdline").read_text())[0]

    def pin_sample_servers(self, cores_each: int) -> None:
        for number, pid in enumerate(self.pids("sample")):
            os.kill(pid, signal.SIGTERM)
            while any((task / "exe").exists() for task in Path(f"/proc/{pid}/task").glob("*")):
                time.sleep(0.1)
            self.start(CORES[number * cores_each:(number + 1) * cores_each])

    def cpu_seconds(self, role: str) -> float:
        """That of the nodes, with the engine workers that they have."""
        pids, ticks = set(self.pids(role)), 0
        for stat in Path("/proc").glob("[0-9]*/stat"):
            with suppress(OSError):
                fields = stat.read_text().rsplit(")", 1)[1].split()
                if int(stat.parent.name) in pids or int(fields[1]) in pids:
                    ticks += sum(map(int, fields[11:15]))
        return ticks / os.sysconf("SC_CLK_TCK")

    def connect(self, gateway: int = 0) -> psycopg.Connection:
        connection = psycopg.connect(host="127.0.0.1", port=self.port + gateway, user="minitable", dbname="minitable", autocommit=True,
                                     cursor_factory=psycopg.ClientCursor)
        connection.execute("SET statement_timeout = 0; SET TIME ZONE 'UTC'")
        return connection

    def psql(self, command: str) -> list[str]:
        return ["psql", "-Xq", "-h", "127.0.0.1", "-p", str(self.port + random.randrange(2)), "-U", "minitable", "minitable",
                "-c", "SET statement_timeout = 0", "-c", command]


def write_corpus(corpus: Path) -> None:
    shutil.copytree(THIS / "bench/mobile-network", corpus)
    schema, generate, panels = (corpus / name for name in ("schema.sql", "generate.sql", "panels.sql"))
    schema.write_text("".join(line for line in schema.read_text().splitlines(keepends=True) if not LEFT_OUT.search(line)))
    generate.write_text(re.sub(r"(?s),\n  CASE WHEN person % 11 .*?::jsonb", "", generate.read_text()))
    panels.write_text("".join(panel for panel in re.split(r"(?m)^(?=-- )", panels.read_text()) if not LEFT_OUT.search(panel)))


def definitions(corpus: Path) -> dict[str, str]:
    return {name: create for create, name in re.findall(r"(?ms)^(CREATE TABLE (\w+).*?);$", (corpus / "schema.sql").read_text())}


def workload(folder: Path, rows: int) -> list[object]:
    return [THIS / "bin/minitable", "workload", f"--dashboards={folder / 'corpus'}", f"--rows={rows}", "--only-sampled-keys",
            "--samples=" + ",".join(RATES)]


def set_aside_changes(cluster: Cluster) -> dict[str, object]:
    """Picks the rows that runs will change. Those that they will insert are taken out, so that their keys are sampled ones too."""
    where = f"WHERE hashtext(record_id::text) % {int(1 / (CHURN_A_SECOND * LONGEST_RUN_SECONDS))} = 0"
    with cluster.connect() as connection:
        sampled = {rate: connection.execute(f"SELECT subscriber_id, record_id FROM {TABLE} TABLESAMPLE BERNOULLI ({rate[:-1]}) {where}").fetchall()
                   for rate in RATES}
        picked = connection.execute(f"SELECT * FROM {TABLE} {where}")
        names, result = [column.name for column in picked.description], picked.pgresult
        found = [{name: None if (cell := result.get_value(row, place)) is None else cell.decode() for place, name in enumerate(names)}
                 for row in range(result.ntuples)]
        random.shuffle(found)
        absent, present = found[:len(found) * 3 // 10], found[len(found) * 3 // 10:]
        with connection.cursor() as cursor, connection.pipeline():
            for row in absent:
                cursor.execute(f"DELETE FROM {TABLE} WHERE subscriber_id = {row['subscriber_id']} AND record_id = {row['record_id']}")
    return {"absent": absent, "present": present, "sampled": sampled}


def copy_tables(source: Cluster, target: Cluster, corpus: Path) -> None:
    with source.connect() as connection:
        def starts(view: str) -> list[str]:
            keys = connection.execute(f"SELECT start_key FROM minitable.{view} WHERE table_name = '{TABLE}' AND start_key <> ''")
            return sorted({key.split(",")[0] for key, in keys}, key=int)
        tablets, shards = starts("tablets"), starts("shards")

    def copy(table: str, condition: str) -> None:
        with subprocess.Popen(source.psql(f"COPY (SELECT * FROM {table} WHERE {condition}) TO STDOUT"), stdout=subprocess.PIPE) as reader:
            subprocess.check_call(target.psql(f"COPY {table} FROM STDIN"), stdin=reader.stdout)
        assert reader.returncode == 0

    with target.running(CORES), target.connect() as connection:
        for table, create in definitions(corpus).items():
            splits = f" WITH (tablet_splits = '{{{','.join(tablets)}}}', shard_splits = '{{{','.join(shards)}}}')"
            connection.execute(create + (splits if table == TABLE else ""))
            if table != TABLE:
                copy(table, "true")
        edges = ["0", *tablets, str(2**62)]
        with ThreadPoolExecutor(TABLETS // 2) as copiers:
            list(copiers.map(lambda low, high: copy(TABLE, f"subscriber_id >= {low} AND subscriber_id < {high}"), edges, edges[1:]))
        for rate in reversed(RATES):
            connection.execute(f"CALL minitable.create_sample('{TABLE}', '{rate}', wait => true)")
        print(target.folder.name, "has", *connection.execute(f"SELECT count(*) FROM {TABLE} TABLESAMPLE BERNOULLI (1)").fetchone(), "rows", flush=True)


def load(folder: Path, arguments: argparse.Namespace) -> None:
    write_corpus(folder / "corpus")
    checkouts = {"this": THIS} | {name: Path(path).resolve() for name, path in (each.split("=") for each in arguments.releases)}
    clusters = {name: Cluster(checkout, folder / name, 7400 + 1000 * place) for place, (name, checkout) in enumerate(checkouts.items())}
    this, *others = clusters.values()
    with this.running(CORES):
        subprocess.check_call(on(CORES, *workload(folder, arguments.rows), f"--dir={this.folder}", f"--history={folder / 'load'}",
                                 "--phases=create,load", "--clients=12", f"--tablets={TABLETS}"))
        changes = set_aside_changes(this)
        with ThreadPoolExecutor() as copiers:
            list(copiers.map(lambda other: copy_tables(this, other, folder / "corpus"), others))
    releases = {name: [str(checkouts[name]), cluster.port] for name, cluster in clusters.items()}
    (folder / "loaded.json").write_text(json.dumps({"rows": arguments.rows, "releases": releases, **changes}))


class Churn:
    """30% inserts, 55% updates and 15% deletes, in an open loop. No key changes twice, and a written row gets the analysts' time."""

    def __init__(self, loaded: dict, end: datetime, seed: int) -> None:
        self.end, self.per_second, self.random = end, loaded["rows"] * CHURN_A_SECOND, random.Random(seed)
        self.absent: list[Row] = loaded["absent"]
        self.changes = [("insert", row) for row in self.absent]
        self.changes += [("delete" if self.random.random() < 15 / 70 else "update", row) for row in loaded["present"]]
        self.random.shuffle(self.changes)
        self.replaced: list[tuple[list[str | None], int]] = []
        self.latencies: list[float] = []
        self.failures: Counter[str] = Counter()

    def statement(self, kind: str, row: Row, offset: float) -> bytes:
        key = f"WHERE subscriber_id = {row['subscriber_id']} AND record_id = {row['record_id']}"
        now = {"started_at": str(self.end + timedelta(seconds=offset))}
        if kind == "insert":
            text = f"INSERT INTO {TABLE} VALUES ({', '.join(map(literal, (row | now).values()))})"
        elif kind == "update":
            other = self.random.choice(self.absent) | now
            text = f"UPDATE {TABLE} SET {', '.join(f'{name} = {literal(other[name])}' for name in UPDATED)} {key}"
        else:
            text = f"DELETE FROM {TABLE} {key}"
        return f"{text} RETURNING _commit_ts".encode()

    def run(self, connections: list[psycopg.Connection], start: float, seconds: int) -> None:
        """One thread serves all the connections, since threads would queue for Python's lock."""
        count, sent, idle = min(len(self.changes), int(seconds * self.per_second)), 0, [each.pgconn for each in connections]
        with selectors.DefaultSelector() as busy:
            while sent < count or busy.get_map():
                while idle and sent < count and (due := start + sent / self.per_second) <= time.time():
                    (kind, row), writer = self.changes[sent], idle.pop()
                    writer.send_query(self.statement(kind, row, due - start))
                    busy.register(writer.socket, selectors.EVENT_READ, (writer, due, kind, row))
                    sent += 1
                for ready, _ in busy.select(start + sent / self.per_second - time.time() if idle and sent < count else None):
                    writer, due, kind, row = ready.data
                    self.record(writer.get_result(), due, kind, row)
                    while writer.get_result():
                        pass
                    busy.unregister(ready.fd)
                    idle.append(writer)

    def record(self, result: psycopg.pq.abc.PGresult, due: float, kind: str, row: Row) -> None:
        if result.ntuples == 0:
            self.failures[str(result.error_field(psycopg.pq.DiagnosticField.SQLSTATE))] += 1
            return
        self.latencies.append(time.time() - due)
        if kind != "insert":
            self.replaced.append((list(row.values()), int(result.get_value(0, 0))))

    def save_evidence(self, history: Path, checked_keys: list[list[int]]) -> None:
        checked = {tuple(map(str, key)) for key in checked_keys}
        replaced = [{"table": TABLE, "values": values, "from": 0, "until": until} for values, until in self.replaced if tuple(values[:2]) in checked]
        (history / "churn.evidence.json.gz").write_bytes(gzip.compress(json.dumps({"answers": [], "replaced": replaced}).encode(), 1))

    def summary(self) -> str:
        millis = sorted(1e3 * each for each in self.latencies)
        return f"SQL writes: {len(millis)}, p50 {millis[len(millis) // 2]:.1f} ms, p99 {millis[len(millis) * 99 // 100]:.0f} ms, failed: {dict(self.failures)}"


def literal(value: str | None) -> str:
    return "NULL" if value is None else "'" + value.replace("'", "''") + "'"


def measure(cluster: Cluster, generator: list[object], churn: Churn, arguments: argparse.Namespace) -> None:
    connections = [cluster.connect(number % 2) for number in range(WRITERS)]
    start, seconds = int(time.time()) + 5, arguments.warm_up_seconds + arguments.seconds
    analysts = [*generator, "--phases=run", "--churn=0", f"--seed={arguments.seed}", f"--analysts={arguments.analysts}", f"--start-at={start}",
                f"--warm-up-seconds={arguments.warm_up_seconds}", f"--seconds={arguments.seconds}"]
    with ThreadPoolExecutor() as beside, subprocess.Popen(list(map(str, analysts))):
        writing = beside.submit(churn.run, connections, start, seconds)
        cpu = []
        for moment in start + arguments.warm_up_seconds, start + seconds:
            time.sleep(max(0, moment - time.time()))
            cpu.append({role: cluster.cpu_seconds(role) for role in ("sample", "gateway")})
        writing.result()
    print("cores used:", *(f"{role} {(cpu[1][role] - before) / arguments.seconds:.2f}" for role, before in cpu[0].items()))
    print(churn.summary(), flush=True)


def run(folder: Path, arguments: argparse.Namespace) -> None:
    loaded = json.loads((folder / "loaded.json").read_text())
    checkout, port = loaded["releases"][arguments.name]
    work = folder / f"{arguments.name}-run"
    shutil.rmtree(work, ignore_errors=True)
    work.mkdir()
    cluster, empty = Cluster(Path(checkout), work / "cluster", port), Cluster(THIS, work / "empty", port + 10_000)
    subprocess.check_call(["cp", "-a", folder / arguments.name, cluster.folder])
    os.sync()
    other_cores = CORES[2 * arguments.sample_cores:]
    os.sched_setaffinity(0, other_cores)
    churn = Churn(loaded, datetime.fromisoformat(json.loads((folder / "corpus/holes.json").read_text())["end"]), arguments.seed)
    with empty.running(other_cores), cluster.running(other_cores):
        with empty.connect() as connection:
            for create in definitions(folder / "corpus").values():
                connection.execute(create)
        cluster.pin_sample_servers(arguments.sample_cores)
        generator = [*workload(folder, loaded["rows"]), f"--join={empty.controllers()}", f"--sql=127.0.0.1:{port},127.0.0.1:{port + 1}",
                     f"--history={work / 'history'}"]
        if arguments.checked_rate != RATES[0]:
            generator.append(f"--postgres-sample={arguments.checked_rate}")
        measure(cluster, generator, churn, arguments)
        churn.save_evidence(work / "history", loaded["sampled"][arguments.checked_rate])
        subprocess.check_call(on(CORES, *generator, "--phases=verify", f"--postgres={arguments.postgres}", f"--postgres-port={port + 999}"))


def main() -> None:
    arguments = parse_arguments()
    {"load": load, "run": run}[arguments.command](arguments.folder.resolve(), arguments)


if __name__ == "__main__":
    main()
