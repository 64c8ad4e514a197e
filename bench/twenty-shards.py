#!/usr/bin/env python3
"""Predicts on one machine how dashboards fare on twenty shards, whose servers pause, lose CPU and die.

It loads the tables once, runs the stages in turn, and ends with a line for each. Every stage has new analysts, and the
tables change throughout. The samples have true rates, so --rows is the size of the 1% sample.

Set-ups:
  small    20 shards with two replicas on 20 sample servers, or 8 at the quick size, which share half of the cores.
           It shows pauses and deaths.
  real     one shard of real size on a server with half of the cores. It shows costs, memory, collectors and the first minute.

Stages:
  first    the first minute after the nodes have started
  warm     a few analysts refresh often, while the servers compile their code on all the cores
  steady   no fault
  paused   each sample server is stopped 0.27 times a second, for 350 ms on average
  stolen   half of each of the sample servers' cores is taken away, 10 ms at a time. It needs root.
  killed   a sample server is killed, and started again after the stage
  split    a shard of the default corpus is split
  verify   PostgreSQL gives one answer of each panel and stage again, at its watermark

PostgreSQL has no estimates of distinct values. So after each stage those are compared with first scans at their watermarks.

It needs Linux, psql, PostgreSQL 18 (.ci/install-postgres) and about 1 kB of disk a row.
"""
import argparse
import csv
import gzip
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path

import distance
import faults
import machines

RATES = ["1%", "0.1%", "0.01%"]
STAGES = ["first", "warm", "steady", "paused", "stolen", "killed", "split", "verify"]
FIRST_PORTS = {"controller": 0, "tablet": 10, "gateway": 20, "sample": 100}

ACTIVE_RIDERS = 'count(distinct "public"."trips"."rider_id") AS "count"'
DISTINCT = re.compile(r"\bcount\(\s*distinct\s+([^()]+)\)(?!\s*filter)", re.IGNORECASE)


@dataclass(frozen=True)
class Size:
    rows: int
    shards: int
    servers: int
    sample_heap_mb: int
    gateway_heap_mb: int
    stage_seconds: int
    warm_seconds: int
    checked_rate: str
    stages: str


SIZES = {
    ("small", "quick"): Size(2_000_000, 20, 8, 1_000, 3_000, 40, 80, "0.1%", "warm,steady,paused,killed,verify"),
    ("small", "full"): Size(20_000_000, 20, 20, 1_100, 10_000, 120, 180, "0.1%", "warm,steady,paused,stolen,killed,verify"),
    ("real", "quick"): Size(5_000_000, 1, 1, 3_500, 3_000, 60, 30, "0.1%", "first,steady,stolen,verify"),
    ("real", "full"): Size(20_000_000, 1, 1, 14_000, 7_000, 120, 60, "0.1%", "first,steady,stolen,verify"),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("setup", choices=["small", "real"])
    add("--size", choices=["quick", "full"], default="quick", help="quick takes about five minutes on 12 cores")
    add("--stages", help="separated by commas; none only loads")
    add("--keep", type=Path, help="a folder in which the loaded cluster stays, and from which a later call goes on")
    add("--checkout", type=Path, default=Path(__file__).resolve().parent.parent, help="the Minitable to measure")
    add("--corpus", type=Path, help="other tables and panels than bench/fourth-corpus")
    add("--rows", type=int)
    add("--shards", type=int)
    add("--seconds", type=int, help="the length of a stage")
    add("--analysts", type=int, default=300)
    add("--servers", type=int, help="sample servers. Each compiles its own code, so 20 need 24 cores, or a few more stages of warm.")
    add("--distance", type=float, nargs=2, metavar=("LEAST_MS", "JITTER_MS"),
        help="delays each packet between nodes, and gives tablets and controllers three replicas. 1.1 2 is about what virtual machines showed.")
    add("--record", action="store_true", help="after each stage, divides the panels' times among their phases, with WhereTimeGoes.java")
    add("--gateways", type=int, default=2)
    add("--distinct-counts", type=int, default=5, help="the panel active_riders has so many, for as many values as a larger table's")
    add("--checked-rate", choices=RATES, help="the sample whose answers PostgreSQL checks")
    add("--postgres", type=Path, help="its bin folder")
    add("--seed", type=int, default=random.randrange(10**6), help="the stages' seeds follow from it")
    add("--base-port", type=int, default=7400)
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting for all nodes")
    add("--java", action="append", default=[], metavar="ROLE=OPTIONS", help="such as 'sample=-XX:+UseG1GC -Xms1g'")
    add("--workload", default="", metavar="OPTIONS", help="more for 'minitable workload' in each stage, such as --workload=--auto")
    return parser.parse_args()


class Cluster:
    """Controllers, three tablet servers, and the sample servers and gateways under test."""

    def __init__(self, arguments: argparse.Namespace, size: Size, work: Path) -> None:
        self.arguments, self.work = arguments, work
        self.minitable = str(arguments.checkout / "bin/minitable")
        self.replicas, self.host = (3, distance.FAR) if arguments.distance else (1, distance.NEAR)
        counts = {"controller": self.replicas, "tablet": 3, "gateway": arguments.gateways, "sample": arguments.servers or size.servers}
        self.names = {role: [f"{role}-{number}" for number in range(count)] for role, count in counts.items()}
        self.heaps_mb = {"controller": 512, "tablet": 768, "gateway": size.gateway_heap_mb, "sample": size.sample_heap_mb}
        self.all_cores = sorted(os.sched_getaffinity(0))
        half = len(self.all_cores) // 2
        self.sample_cores, self.other_cores = self.all_cores[:half], self.all_cores[half:]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.join = ",".join(f"{self.host}:{self.port(name)}" for name in self.names["controller"])
        self.sql_ports = [self.port(name) + 2 for name in self.names["gateway"]]

    def port(self, name: str) -> int:
        role, number = name.split("-")
        return int(self.arguments.base_port + FIRST_PORTS[role] + 3 * int(number))

    def launch(self, name: str, cores: list[int] | None = None) -> None:
        role = name.split("-")[0]
        scratch = self.work / "run" / name
        shutil.rmtree(scratch, ignore_errors=True)
        scratch.mkdir(parents=True)
        java = [f"-Xmx{self.heaps_mb[role]}m", f"-Djava.io.tmpdir={scratch}", "-Xlog:async",
                f"-Xlog:safepoint,gc:file={self.work}/logs/{name}.gc:timemillis:filecount=0"]
        if len(self.names[role]) > len(self.sample_cores) and role == "sample":
            java.append("-XX:ActiveProcessorCount=2")
        java += [given.partition("=")[2] for given in self.arguments.java if given.startswith(role + "=")] or self.collector_options(role)
        if self.arguments.record and role in machines.RECORDED_ROLES:
            java.append(machines.RECORDING)
        settings = [f"node.host={name}", f"controller.tablet_replicas={self.replicas}", "controller.shard_rows=25000000", *self.arguments.set]
        command = ["node", f"--roles={role}", f"--name={name}", f"--data-dir={self.work / name}", f"--port={self.port(name)}",
                   f"--sql-port={self.port(name) + 2}", f"--advertise={self.host}", f"--join={self.join}",
                   *(f"--set={each}" for each in settings)]
        with (self.work / "logs" / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                self.on(cores or self.cores_of(role), command),
                env=os.environ | {"MINITABLE_JAVA_OPTIONS": " ".join(java)}, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def collector_options(self, role: str) -> list[str]:
        """Those that the launcher would give such a node on a machine of its own. The JVM that is asked only prints its flags."""
        probe = f"-Xms32m -Xmx{self.heaps_mb[role]}m -XX:+PrintCommandLineFlags -version"
        flags = subprocess.check_output([self.minitable, "node", f"--roles={role}", "--listen=0.0.0.0"], text=True,
                                        env=os.environ | {"MINITABLE_JAVA_OPTIONS": probe}, stderr=subprocess.DEVNULL)
        return [f"@{self.arguments.checkout}/bin/jvm/own-machine.options"] if "-ZUncommit" in flags else []

    def cores_of(self, role: str) -> list[int]:
        return self.sample_cores if role == "sample" else self.other_cores

    @contextmanager
    def on_all_cores(self) -> Iterator[None]:
        def move(role: str, cores: list[int]) -> None:
            for thread in (task for pid in self.pids(role) for task in os.listdir(f"/proc/{pid}/task")):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores)

        for role in self.names:
            move(role, self.all_cores)
        yield
        for role in self.names:
            move(role, self.cores_of(role))

    def on(self, cores: list[int], command: list[str]) -> list[str]:
        return ["taskset", "--cpu-list", ",".join(map(str, cores)), self.minitable, *command]

    def start(self, cores: list[int] | None = None) -> None:
        """Starts the nodes that are down, and waits until all have caught up."""
        for names in self.names.values():
            for name in names:
                if name not in self.processes:
                    self.launch(name, cores)
        deadline = time.monotonic() + 300
        for name, process in self.processes.items():
            while not self.is_healthy(name):
                if process.poll() is not None or time.monotonic() > deadline:
                    sys.exit(f"{name} did not start:\n" + (self.work / "logs" / f"{name}.log").read_text()[-2000:])
                time.sleep(0.2)

    def is_healthy(self, name: str) -> bool:
        connection = http.client.HTTPConnection("127.0.0.1", self.port(name) + 1, timeout=5)
        try:
            connection.request("GET", "/health")
            return connection.getresponse().status == 200
        except OSError:
            return False
        finally:
            connection.close()

    def stop(self, names: list[str], how: signal.Signals = signal.SIGTERM) -> None:
        ending = [self.processes.pop(name) for name in names]
        for process in ending:
            process.send_signal(how)
        for process in ending:
            process.wait()

    def pids(self, role: str) -> list[int]:
        return [self.processes[name].pid for name in self.names[role] if name in self.processes]

    def sql(self, *statements: str) -> subprocess.CompletedProcess[str]:
        command = ["psql", "-XAtq", "-h", "127.0.0.1", "-p", str(self.sql_ports[0]), "-U", "minitable", "minitable"]
        return subprocess.run(command + [f"--command={each}" for each in statements], text=True, capture_output=True)

    def print_phases(self, folder: Path, since: float) -> None:
        pids = [pid for role in machines.RECORDED_ROLES for pid in self.pids(role)]
        java = Path(f"/proc/{pids[0]}/exe").resolve()
        for pid in pids:
            subprocess.check_call([java.with_name("jcmd"), str(pid), "JFR.dump", f"filename={folder}/{pid}.jfr"], stdout=subprocess.DEVNULL)
        subprocess.check_call([java, Path(__file__).with_name("WhereTimeGoes.java"), folder, RATES[0], str(since), str(time.time())])

    def cpu_seconds(self, role: str) -> float:
        """That of the running nodes, with the engine workers that they have."""
        pids, ticks = set(self.pids(role)), 0
        for stat in Path("/proc").glob("[0-9]*/stat"):
            with suppress(OSError):
                fields = stat.read_text().rsplit(")", 1)[1].split()
                if int(stat.parent.name) in pids or int(fields[1]) in pids:
                    ticks += sum(map(int, fields[11:15]))
        return ticks / os.sysconf("SC_CLK_TCK")

    def longest_pause_ms(self, role: str, since: float) -> float:
        """The longest time for which a JVM stopped its threads, or made one wait for memory."""
        text = "".join((self.work / "logs" / f"{name}.gc").read_text() for name in self.names[role])
        found = re.findall(r"^\[(\d+)ms\].*(?:Total: (\d+) ns|Allocation Stall \(.*\) ([\d.]+)ms)", text, re.MULTILINE)
        return max((float(stall or int(nanos) / 1e6) for at, nanos, stall in found if int(at) > since * 1000), default=0)


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, work: Path) -> None:
        self.arguments, self.work = arguments, work
        self.size = SIZES[arguments.setup, arguments.size]
        self.rows = arguments.rows or self.size.rows
        self.cluster = Cluster(arguments, self.size, work)
        self.history = work / "history" / time.strftime("%Y%m%d-%H%M%S")
        self.seeds = random.Random(arguments.seed)
        self.lines: list[dict[str, str]] = []
        self.checks: list[str] = []
        self.distinct_counts: Counter[str] = Counter()
        (work / "logs").mkdir(parents=True, exist_ok=True)
        self.write_corpus()

    def write_corpus(self) -> None:
        corpus = self.work / "corpus"
        shutil.copytree(self.arguments.corpus or self.arguments.checkout / "bench/fourth-corpus", corpus, dirs_exist_ok=True)
        if not self.arguments.corpus:
            more = "".join(f", count(distinct rider_id + {i}) AS count_{i}" for i in range(1, self.arguments.distinct_counts))
            panels = (corpus / "panels.sql").read_text()
            assert ACTIVE_RIDERS in panels
            (corpus / "panels.sql").write_text(panels.replace(ACTIVE_RIDERS, ACTIVE_RIDERS + more))

    def workload(self, cores: list[int], history: Path, *options: str) -> subprocess.Popen[str]:
        cluster = self.cluster
        command = ["workload", f"--join={cluster.join}", "--sql=" + ",".join(f"127.0.0.1:{port}" for port in cluster.sql_ports),
                   f"--dashboards={self.work / 'corpus'}", f"--rows={self.rows}", "--only-sampled-keys", "--sample-dimensions",
                   "--samples=" + ",".join(RATES), f"--postgres-sample={self.arguments.checked_rate or self.size.checked_rate}",
                   f"--history={history}", *options]
        # The analysts' own pauses and compiling would count as the cluster's.
        java = "-XX:+UseZGC -Xms512m -Xmx2g -XX:TieredStopAtLevel=1 -Duser.timezone=UTC" if "--phases=run" in options else "-Xmx3g"
        return subprocess.Popen(cluster.on(cores, command), env=os.environ | {"MINITABLE_JAVA_OPTIONS": java}, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def load(self) -> None:
        cluster = self.cluster
        cluster.start(cluster.all_cores)
        print(output_of(self.workload(cluster.all_cores, self.work / "load", "--phases=create,load", "--clients=8", "--tablets=12",
                                      f"--shards={self.arguments.shards or self.size.shards}")))
        if self.arguments.setup == "real" and not self.arguments.corpus:
            # Each shard joins the drivers of all twenty.
            drivers = re.findall(r"(?ms)^INSERT INTO drivers.*?;$", (self.work / "corpus/generate.sql").read_text())[0]
            cluster.sql(drivers.replace("{{first}}", str(self.rows // 400 + 1)).replace("{{last}}", str(self.rows // 20))).check_returncode()
        cluster.stop(list(cluster.processes))
        (self.work / "elapsed").write_text("0")

    def play(self, name: str, seconds: int, fault: Callable[[], AbstractContextManager[object]], *options: str) -> None:
        """The fault begins with the analysts' first panel."""
        cluster, history = self.cluster, self.history / f"{len(self.lines)}-{name}"
        elapsed = int((self.work / "elapsed").read_text())
        (self.work / "elapsed").write_text(str(elapsed + seconds + 1))
        # The load generator prepares its changes first. No table takes more new rows in a second than a ten-thousandth of its size.
        start = int(time.time()) + 6 + self.rows * seconds // 200_000_000
        run = self.workload(cluster.other_cores, history, "--phases=run", f"--seed={self.seeds.randrange(10**9)}", f"--start-at={start}",
                            f"--seconds={seconds}", f"--elapsed-seconds={elapsed}", f"--inserted={elapsed * (self.rows // 10_000 + 1)}",
                            f"--analysts={self.arguments.analysts}", *options, *self.arguments.workload.split())
        time.sleep(max(0, start - time.time()))
        with fault():
            cpu_before = {role: cluster.cpu_seconds(role) for role in cluster.names}
            report = output_of(run)
        cores = {role: (cluster.cpu_seconds(role) - before) / (time.time() - start) for role, before in cpu_before.items()}
        (history / "report.txt").write_text(report)
        compared = subprocess.check_output([cluster.minitable, "report", "--compare", str(history)], text=True)
        row = next(csv.DictReader(compared.splitlines()))
        self.lines.append({
            "stage": name, "misses": row["misses"], "age p50": row["age p50"], "age p99": row.get(f"age p99 {RATES[0]}", ""),
            "dashboard p99": row["dashboard p99"], "panel p50": row["panel p50"], "refused %": row["refused %"],
            **{f"{role} cores": f"{used:.2f}" for role, used in cores.items()},
            **{f"{role} pause": f"{cluster.longest_pause_ms(role, start):.0f}" for role in ("sample", "gateway")}})
        panels = [line for line in report.splitlines() if line.startswith(("  at ", "  failed with"))]
        slowest = sorted(panels, key=lambda line: -float(line.split()[-1]))[:6]
        print(f"== {name}: the slowest panels' count, p50, p99 and maximum. The rest is in {history}/report.txt.", *slowest, sep="\n", flush=True)
        if self.arguments.record:
            cluster.print_phases(history, start)
        self.compare_distinct_counts(history)

    def stage(self, name: str) -> None:
        cluster, seconds = self.cluster, self.arguments.seconds or self.size.stage_seconds
        match name:
            case "first":
                self.play(name, 60, nullcontext)
            case "warm":
                self.play(name, self.size.warm_seconds, cluster.on_all_cores, "--analysts=45", "--refresh-seconds=10")
            case "steady":
                self.play(name, seconds, nullcontext)
            case "paused":
                self.play(name, seconds, lambda: faults.pauses(cluster.pids("sample"), self.seeds.random()))
            case "stolen":
                self.play(name, seconds, lambda: faults.stolen_cpu(cluster.pids("sample"), cluster.sample_cores))
            case "killed":
                victim = self.seeds.choice(cluster.names["sample"])
                self.play(name, seconds * 3 // 4, lambda: nullcontext(cluster.stop([victim], signal.SIGKILL)))
                cluster.start()
            case "split":
                keys = cluster.sql(f"SET minitable.sample = '{RATES[-1]}'", "SELECT city_id, trip_id FROM trips").stdout.split()
                call = "CALL minitable.split_shard('trips', '{}', '{}')".format(*self.seeds.choice(keys).split("|"))
                self.play(name, seconds * 3 // 4, lambda: nullcontext(cluster.sql(call).check_returncode()))
            case "verify":
                self.ask_postgres()

    def ask_postgres(self) -> None:
        postgres = self.arguments.postgres or self.arguments.checkout / ".tools/postgres/bin"
        report = output_of(self.workload(self.cluster.all_cores, self.history, "--phases=verify", f"--postgres={postgres}",
                                         f"--postgres-port={self.arguments.base_port + 999}"))
        self.checks += ["PostgreSQL: " + line for line in report.splitlines() if "were checked" in line]

    def compare_distinct_counts(self, history: Path) -> None:
        """Asks the stage's distinct counts again at their watermarks, with a filter that every row passes and no kept result has."""
        evidence = json.loads(gzip.decompress(next(history.glob("*.evidence.json.gz")).read_bytes()))
        for answer in evidence["answers"]:
            unseen = DISTINCT.sub(rf"\g<0> FILTER (WHERE (\1)::text <> '{random.random()}')", answer["sql"])
            if unseen == answer["sql"]:
                continue
            fresh = self.cluster.sql(f"SET minitable.sample = '{100 / answer['scale']:g}%'", "SET minitable.max_staleness = '1h'",
                                     f"SET minitable.read_at = {answer['watermark']}", "SET TimeZone = 'UTC'", unseen)
            given = ["|".join(cell or "" for cell in row) for row in answer["rows"]]
            outcome = "could not be asked" if fresh.returncode else "agreed" if sorted(given) == sorted(fresh.stdout.splitlines()) else "DIFFERED"
            self.distinct_counts[outcome] += 1
            if outcome != "agreed":
                print(f"{answer['panel']} {outcome}:", unseen, *given, "A first scan gave:", fresh.stdout, fresh.stderr, sep="\n")

    def print_summary(self) -> None:
        cluster = self.cluster
        print(f"{self.arguments.setup}, {self.rows} rows, {len(cluster.all_cores)} cores, seed {self.arguments.seed}. Times are in ms; age p99 is at {RATES[0]}.")
        for line in [{name: name for name in line} for line in self.lines[:1]] + self.lines:
            print("  ".join(value.rjust(max(6, len(name))) for name, value in line.items()))
        print("Distinct counts, against first scans:", dict(self.distinct_counts), *self.checks)


def output_of(process: subprocess.Popen[str]) -> str:
    try:
        output = process.communicate()[0]
    finally:
        process.kill()
    if process.returncode != 0:
        sys.exit(output)
    return output


def main() -> None:
    arguments = parse_arguments()
    arguments.checkout = arguments.checkout.resolve()
    if arguments.distance:
        # A build needs the real network.
        subprocess.check_call([arguments.checkout / "bin/minitable", "--version"], stdout=subprocess.DEVNULL)
        distance.begin(*arguments.distance)
    stages = [name for name in (arguments.stages or SIZES[arguments.setup, arguments.size].stages).split(",") if name != "none"]
    if unknown := set(stages) - set(STAGES):
        sys.exit(f"There is no stage {unknown.pop()}. --help lists them.")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Terminated."))
    work = (arguments.keep or Path(tempfile.mkdtemp(prefix="minitable-twenty-shards-"))).resolve()
    benchmark = Benchmark(arguments, work)
    try:
        if not (work / "elapsed").exists():
            benchmark.load()
        if stages:
            benchmark.cluster.start()
        for name in stages:
            benchmark.stage(name)
        if "DIFFERED" in benchmark.distinct_counts:
            sys.exit("A distinct count differed from a first scan at its watermark.")
    finally:
        benchmark.cluster.stop(list(benchmark.cluster.processes), signal.SIGKILL)
        benchmark.print_summary()
        if not arguments.keep:
            shutil.rmtree(work)


if __name__ == "__main__":
    main()
