#!/usr/bin/env python3
"""Times panels over millions of values or groups, merged by the owners of partitions and by a gateway, in one cluster.

Gateway 1 uses owners and gateway 2 does not. They take turns. Each panel of bench/large-results is asked with a condition that
nobody has used, and again after a minute's changes. The other gateway then checks that answer at its watermark. Last, the first panel
is repeated while a sample server is paused, and after it has been killed. It needs Linux and psql. Times are milliseconds at the client.
"""

import argparse
import datetime
import itertools
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

BENCH = Path(__file__).resolve().parent
MINITABLE = str(BENCH.parent / "bin" / "minitable")
CORPUS = BENCH / "large-results"
END = datetime.datetime(2026, 6, 19, 20, tzinfo=datetime.timezone.utc)
SERVERS = 4
NEVER = 2_000_000_000


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder = Path(options.keep) / "cluster"
        self.cores = sorted(os.sched_getaffinity(0))
        self.changes = itertools.count(int(time.time()) % 100)

    def start(self, cores: list[int], heap: str, values: int) -> None:
        """Starts the nodes that are down."""
        settings = ["controller.tablet_replicas=1", "controller.shard_rows=25000000", f"gateway.exchange_values={values}"]
        subprocess.run(
            ["taskset", "--cpu-list", ",".join(map(str, cores)), MINITABLE, "cluster", "start", "--dir", str(self.folder)]
            + ["--base-port", str(self.options.base_port), "--sample-servers", str(SERVERS)]
            + [word for setting in settings for word in ("--set", setting)],
            env=os.environ | {"MINITABLE_JAVA_OPTIONS": f"-Xmx{heap}"},
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def stop(self) -> None:
        subprocess.run([MINITABLE, "cluster", "stop", "--dir", str(self.folder)], stdout=subprocess.DEVNULL, check=True)

    def pid(self, node: str) -> int:
        return int((self.folder / "run" / node / "pid").read_text())

    def end(self, node: str, how: signal.Signals = signal.SIGTERM) -> None:
        pid = self.pid(node)
        os.kill(pid, how)
        while subprocess.run(["ps", "-L", "-o", "stat=", "-p", str(pid)], capture_output=True, check=False).stdout.strip(b"Zsl \n"):
            time.sleep(0.1)

    def load(self) -> None:
        self.start(self.cores, self.options.heap, NEVER)
        subprocess.run(
            [MINITABLE, "workload", "--dir", str(self.folder), "--dashboards", str(CORPUS), "--rows", str(self.options.rows)]
            + ["--history", str(self.folder.parent / "history"), "--phases", "create,load", "--samples", "100%", "--seed", "1"]
            + ["--clients", "8", "--tablets", "12", "--shards", str(self.options.shards)],
            check=True,
        )
        self.stop()

    def start_pinned(self) -> None:
        """Each sample server has cores of its own, and the other nodes share the rest."""
        each = self.options.server_cores
        rest = self.cores[SERVERS * each :]
        self.start(rest, self.options.heap, self.options.exchange_values)
        for server in range(SERVERS):
            self.end(f"sample-{server + 1}")
            self.start(self.cores[server * each : (server + 1) * each], self.options.heap, NEVER)
        self.end("gateway-2")
        self.start(rest, self.options.gateway_heap, NEVER)

    def psql(self, gateway: int, database: str, *statements: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            ["psql", "-XqAt", "-h", "127.0.0.1", "-p", str(self.options.base_port + gateway - 1), "-U", "minitable", database]
            + [word for statement in statements for word in ("-c", statement)],
            capture_output=True,
            text=True,
            check=False,
        )

    def ask(self, gateway: int, sql: str, *settings: str) -> tuple[str, list[str], str | None]:
        """The time, the rows and their watermark."""
        limit = f"SET statement_timeout = '{self.options.timeout}s'"
        done = self.psql(gateway, "minitable@100pct", limit, "SET minitable.max_staleness = '10min'", *settings, r"\timing", sql)
        *rows, timing = done.stdout.splitlines()
        watermark = re.search(r"watermark=(\d+)", done.stderr)
        millis = str(round(float(timing.split()[1])))
        return (millis, rows, watermark[1]) if watermark else (f"failed@{millis}", [], None)

    def change(self) -> None:
        """Rewrites 0.3% of the rows, in one stretch of time in each city."""
        count = self.options.rows * 3 // 1000
        first = next(self.changes) * 3 * count % self.options.rows
        cities = ", ".join(map(str, range(1, 33)))
        self.psql(
            1,
            "minitable",
            "SET minitable.atomic = off",
            "SET minitable.allow_large_scans = on",
            f"UPDATE trips SET rider_id = rider_id + 1, receipt = receipt || '+' WHERE city_id IN ({cities})"
            f" AND trip_id >= {first} AND trip_id < {first + count}",
        ).check_returncode()
        time.sleep(0.5)


def fill(panel: str, days: int, minute: int, unused: int) -> str:
    now = END + datetime.timedelta(minutes=minute)
    windowed = panel.replace("{{from}}", str(now - datetime.timedelta(days=days))).replace("{{now}}", str(now))
    return windowed.replace("requested_at >=", f"trip_id <> {-unused} AND requested_at >=")


def compare(cluster: Cluster, name: str, panel: str, days: int, rounds: int) -> None:
    times: dict[tuple[int, int], list[str]] = {(gateway, minute): [] for gateway in (1, 2) for minute in range(3)}
    checks = []
    for _ in range(rounds):
        unused = time.time_ns() % 1_000_000_000
        gateways = [gateway for gateway in (1, 2) if not any("failed" in each for each in times[gateway, 0])]
        for gateway in gateways:
            for minute in range(3):
                sql = fill(panel, days, minute, unused + gateway)
                millis, rows, watermark = cluster.ask(gateway, sql)
                times[gateway, minute].append(millis)
                if watermark is None:
                    break
                if minute < 2:
                    cluster.change()
                elif gateway == 2:
                    checks.append(cluster.ask(1, sql, f"SET minitable.read_at = {watermark}")[1] == rows)
    for gateway, way in ((1, "owners"), (2, "gateway")):
        new, *repeats = (" ".join(times[gateway, minute]) for minute in range(3))
        print(f"{name} {days}d {way}: new {new}; repeats {'; '.join(repeats)}", flush=True)
    print(f"  {sum(checks)} of {len(checks)} equal", flush=True)


def disturb(cluster: Cluster, panel: str) -> None:
    unused = time.time_ns() % 1_000_000_000
    minutes = itertools.count()

    def repeat() -> str:
        return cluster.ask(1, fill(panel, 180, next(minutes), unused))[0]

    calm = [repeat() for _ in range(4)]
    paused = []
    for _ in range(5):
        cluster.change()
        pid = cluster.pid("sample-1")
        os.kill(pid, signal.SIGSTOP)
        resume = threading.Timer(1, os.kill, (pid, signal.SIGCONT))
        resume.start()
        paused.append(repeat())
        resume.join()
        time.sleep(1)
    cluster.end("sample-2", signal.SIGKILL)
    print("calm", *calm, "; in pauses of 1 s", *paused, "; after a kill", *(repeat() for _ in range(3)), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("keep", help="a folder for the cluster, which is loaded only if it is not there")
    parser.add_argument("panels", nargs="*", help="NAME:DAYS:ROUNDS, such as riders:180:3")
    parser.add_argument("--rows", type=int, default=32_000_000)
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--server-cores", type=int, default=4, help="for each of four sample servers")
    parser.add_argument("--heap", default="12g")
    parser.add_argument("--gateway-heap", default="20g", help="of the gateway that merges by itself")
    parser.add_argument("--exchange-values", type=int, default=8_000_000)
    parser.add_argument("--timeout", type=int, default=40, help="seconds for a panel")
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    panels = dict(re.findall(r"^-- (\w+) .*\n([^;]*);", (CORPUS / "panels.sql").read_text(), re.MULTILINE))
    cluster = Cluster(options)
    if not cluster.folder.exists():
        cluster.load()
    if options.panels:
        try:
            cluster.start_pinned()
            for name, days, rounds in (wanted.split(":") for wanted in options.panels):
                compare(cluster, name, panels[name], int(days), int(rounds))
            disturb(cluster, next(iter(panels.values())))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
