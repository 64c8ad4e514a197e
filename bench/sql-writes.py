"""The measurements of bench/sql-writes, against one running server."""

import argparse
import contextlib
import os
import random
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import psycopg

KEYS = 1_000_000
TABLETS = 100
BATCH_ROWS = 1_000
COPY_ROWS = 500_000
IN_BLOCKS = "scattered, autocommit off"
TEXT = "abcdefghij" * 28
UPSERT = "INSERT INTO docs AS d (id, n, body) VALUES (%s, %s, 'new') ON CONFLICT (id) DO UPDATE SET n = "

# Each kind's statement, and the value that it leaves given the old one and the proposed one.
BATCHES: dict[str, tuple[str, Callable[[int, int], int]]] = {
    "counter": (UPSERT + "d.n + excluded.n", lambda old, new: old + new),
    "some columns": (UPSERT + "excluded.n", lambda _, new: new),
    "newer wins": (UPSERT + "excluded.n WHERE d.n < excluded.n", max),
    "all columns": (UPSERT + "excluded.n, body = excluded.body", lambda _, new: new),
}


class Server:
    def __init__(self, address: str, cluster: Path | None, launcher: str | None) -> None:
        self.address = address
        self.cluster = cluster
        self.launcher = launcher
        self.sql = psycopg.connect(address, autocommit=True)
        if cluster:
            self.sql.execute("SET minitable.allow_large_scans = on")

    def create(self, tablets: int) -> None:
        splits = ",".join(str(KEYS * i // tablets) for i in range(1, tablets))
        options = f" WITH (tablet_splits = '{{{splits}}}')" if self.cluster and splits else ""
        self.sql.execute("DROP TABLE IF EXISTS docs")
        self.sql.execute(f"CREATE TABLE docs (id bigint PRIMARY KEY, n bigint, body text){options}".encode())

    def cpu_micros(self) -> dict[str, float]:
        total: dict[str, float] = {}
        for pid in self.cluster.glob("run/*/pid") if self.cluster else []:
            process = Path("/proc", pid.read_text().strip())
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            role = pid.parent.name.partition("-")[0]
            total[role] = total.get(role, 0) + (int(fields[11]) + int(fields[12])) * 1e6 / os.sysconf("SC_CLK_TCK")
        return total

    def report(self, name: str, work: Callable[[], int]) -> None:
        """The work says how many rows it wrote or read."""
        before, start = self.cpu_micros(), time.monotonic()
        rows = work()
        seconds, after = time.monotonic() - start, self.cpu_micros()
        roles = [role for role in ("gateway", "tablet", "sample") if role in after]
        cpu = "".join(f"  {role} {(after[role] - before[role]) / rows:6.1f} us" for role in roles)
        print(f"{name:44} {rows / seconds:9,.0f} a second{cpu}", flush=True)

    def pgbench(self, statement: str, clients: int, seconds: int) -> int:
        command = ["pgbench", "-n", "-M", "prepared", "-f", "-", f"-c{clients}", f"-T{seconds}", f"-Dbody={TEXT}"]
        script = f"\\set id random(1, {KEYS})\n{statement}"
        output = subprocess.run([*command, self.address], input=script, text=True, capture_output=True, check=True)
        return int(re.findall(r"actually processed: (\d+)", output.stdout)[0])

    def require(self, query: str, *expected: int) -> None:
        found = self.sql.execute(query.encode()).fetchone()
        if found != expected:
            raise SystemExit(f"{query} gave {found}, not {expected}")


def singles(server: Server) -> None:
    server.create(TABLETS)
    upsert = "INSERT INTO docs VALUES (:id, :id, :body) ON CONFLICT (id) DO UPDATE SET n = excluded.n, body = excluded.body"
    read = "SELECT n, body FROM docs WHERE id = :id"
    for name, statement, crowds in ("upsert", upsert, (64, 32, 1)), ("read by key", read, (16, 1)):
        server.pgbench(statement, crowds[0], 15)
        for clients in crowds:
            server.report(f"{name}, {clients} clients", lambda s=statement, c=clients: server.pgbench(s, c, 5))
    server.require(f"SELECT count(*) FROM docs WHERE n <> id OR body <> '{TEXT}'", 0)


def batch_kind(server: Server, name: str, kind: str, rows: dict[int, int]) -> None:
    statement, outcome = BATCHES[kind]

    def write() -> int:
        written, end = 0, time.monotonic() + 2
        while time.monotonic() < end:
            batch = [(key, random.randrange(100_000, 10**6)) for key in random.sample(range(40_000, KEYS, 20), BATCH_ROWS)]
            with server.sql.transaction() if name == IN_BLOCKS else contextlib.nullcontext():
                server.sql.cursor().executemany(statement.encode(), batch)
            rows.update((key, outcome(rows[key], n) if key in rows else n) for key, n in batch)
            written += BATCH_ROWS
        return written

    write()
    server.report(f"{kind}, {name}", write)
    server.require("SELECT count(*), sum(n) FROM docs", len(rows), sum(rows.values()))


def batches(server: Server) -> None:
    """PostgreSQL has no tablets and one order, so its first three shapes are the same."""
    shapes = [("one tablet", 1, "strict"), ("scattered", TABLETS, "strict"), ("scattered, by key", TABLETS, "by_key")]
    for name, tablets, order in [*shapes, (IN_BLOCKS, TABLETS, "strict")]:
        server.create(tablets)
        if server.cluster:
            server.sql.execute(f"SET minitable.batch_order = {order}; SET minitable.transactions = buffered".encode())
        rows: dict[int, int] = {}
        for kind in BATCHES:
            batch_kind(server, name, kind, rows)


def copy(server: Server, rate: str = "100%", names: tuple[str, ...] = ("COPY, first", "COPY, again")) -> None:
    keys = random.sample(range(KEYS), COPY_ROWS)
    lines = [f"{key}\t1\t{random.randbytes(352).hex()}\n" for key in keys]
    pieces = ["".join(lines[i : i + 1_000]).encode() for i in range(0, COPY_ROWS, 1_000)]

    def load() -> int:
        with server.sql.cursor().copy("COPY docs FROM STDIN") as stream:
            for piece in pieces:
                stream.write(piece)
        return COPY_ROWS

    def load_file() -> int:
        command = [server.launcher, "import", file, "--table", "docs", "--dir", server.cluster]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        return COPY_ROWS

    if "import" in names:
        file = Path("docs.tsv")
        file.write_bytes(b"".join([b"id\tn\tbody\n", *pieces]))
    for name in names:
        server.create(TABLETS)
        if server.cluster:
            server.sql.execute(f"CALL minitable.create_sample('docs', '{rate}', wait => true)".encode())
        server.report(name, load_file if name == "import" else load)
        server.require("SELECT count(*), sum(id) FROM docs", COPY_ROWS, sum(keys))


def commits(server: Server) -> None:
    """Batches and COPY beside a 1% sample: with default settings, and then row by row."""
    for order in ("strict", "by_key") if server.cluster else ("strict",):
        server.create(TABLETS)
        if server.cluster:
            server.sql.execute("CALL minitable.create_sample('docs', '1%', wait => true)")
            server.sql.execute(f"SET minitable.batch_order = {order}".encode())
        rows: dict[int, int] = {}
        for kind in "all columns", "counter", "all columns":
            batch_kind(server, f"scattered, {order}", kind, rows)
    if server.cluster:
        server.sql.execute("RESET minitable.batch_order")
    copy(server, "1%", ("COPY, first", "COPY, again", *(["import"] if server.cluster else [])))


def main() -> None:
    stages = {"singles": singles, "batches": batches, "copy": copy, "commits": commits}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address")
    parser.add_argument("--cluster", type=Path, help="Minitable's folder; without it, the server is PostgreSQL")
    parser.add_argument("--launcher", help="the bin/minitable that started it")
    parser.add_argument("stages", nargs="*")
    options = parser.parse_intermixed_args()
    server = Server(options.address, options.cluster, options.launcher)
    for stage in options.stages or stages:
        stages[stage](server)


if __name__ == "__main__":
    main()
