#!/usr/bin/env python3
"""Does one machine's share of a benchmark on many: starts its nodes, runs its parts of a workload, and collects what they measured.

Run the same command on every machine, by whatever means you reach them. Each needs a release's bin/ and lib/ beside this folder,
the certificates, and the plan, whose lines are of three kinds:

  machine db7 east tablet=8 writer=2   a host, its zone, and how many it runs of each role. Any other name is a group of workload parts.
  java tablet -Xmx2g                   options for the JVMs of a role or a group
  set controller.team_servers=3        a setting for every node

A host may have several lines, so a plan can be rehearsed on localhost. The admin's password is in the file 'password' among the
certificates. docs/internals/workload.md has a whole run, and machines-report.py sums up the folders that 'collect' fills.
"""

import argparse
import gzip
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path

MINITABLE = str(Path(__file__).resolve().parent.parent / "bin" / "minitable")
ROLES = ("controller", "tablet", "sample", "gateway")
FIRST_PORT = 7400
PORTS_A_NODE = 3
WATCH_SECONDS = 10
LOG_END_BYTES = 100_000
RECORDED_ROLES = ("sample", "gateway")
RECORDED_EVENTS = ("minitable.Statement", "minitable.ShardAnswer", "minitable.PartialQuery", "jdk.ExecutionSample")
# It runs from the start, since a recording that begins later has compiled code thrown away.
RECORDING = "-XX:StartFlightRecording:settings=none,maxage=10m,+jdk.ExecutionSample#period=50ms," + ",".join(f"+{event}#enabled=true" for event in RECORDED_EVENTS)
PAUSE = re.compile(r"\[(\d+)ms\].* (?:Pause|Allocation Stall) .* ([\d.]+)ms$", re.MULTILINE)


@dataclass(frozen=True)
class Job:
    """A node, or a part of a workload. Its number counts those of its kind on all machines."""

    kind: str
    number: int
    machine: int
    host: str
    zone: str
    port: int

    @property
    def name(self) -> str:
        return f"{self.kind}-{self.number}"


class Plan:
    def __init__(self, file: Path) -> None:
        self.jobs: list[Job] = []
        self.java_options: dict[str, list[str]] = {}
        self.settings: list[str] = []
        self.machines = 0
        self.of_kind: Counter[str] = Counter()
        self.on_host: Counter[str] = Counter()
        for line in file.read_text().splitlines():
            match line.split("#")[0].split():
                case ["machine", host, zone, *counts]:
                    self.add_machine(host, zone, counts)
                case ["java", kind, *options]:
                    self.java_options[kind] = options
                case ["set", setting]:
                    self.settings.append(setting)
                case []:
                    pass
                case _:
                    sys.exit(f"{file} has a line that is not a machine, java or set: {line}")

    def add_machine(self, host: str, zone: str, counts: list[str]) -> None:
        for kind, count in (each.split("=") for each in counts):
            for _ in range(int(count)):
                port = FIRST_PORT + PORTS_A_NODE * self.on_host[host]
                self.jobs.append(Job(kind, self.of_kind[kind], self.machines, host, zone, port))
                self.of_kind[kind] += 1
                self.on_host[host] += 1
        self.machines += 1

    def controllers(self) -> str:
        return ",".join(f"{job.host}:{job.port}" for job in self.jobs if job.kind == "controller")


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.plan_file: Path = options.plan
        self.plan = Plan(options.plan)
        self.index: int = options.index
        self.certs: Path = options.certs
        self.data: Path = options.data
        self.results: Path = options.results
        self.jobs = [job for job in self.plan.jobs if job.machine == self.index]
        for folder in (self.data / "logs", self.data / "run", self.results):
            folder.mkdir(parents=True, exist_ok=True)

    def nodes(self, roles: tuple[str, ...] = ()) -> list[Job]:
        return [job for job in self.jobs if job.kind in (roles or ROLES)]

    def gateways(self) -> list[str]:
        """A machine with gateways uses its own. The others leave those to it, if it runs a workload too."""
        with_parts = {job.machine for job in self.plan.jobs if job.kind not in ROLES}
        every = [job for job in self.plan.jobs if job.kind == "gateway"]
        chosen = self.nodes(("gateway",)) or [job for job in every if job.machine not in with_parts] or every
        return [f"{job.host}:{job.port + 2}" for job in chosen]

    def environment(self, kind: str = "", *java_options: str) -> dict[str, str]:
        return os.environ | {
            "MINITABLE_JAVA_OPTIONS": " ".join([*java_options, *self.plan.java_options.get(kind, [])]),
            "PGPASSWORD": (self.certs / "password").read_text().strip(),
        }

    def spawn(self, name: str, command: list[str], environment: dict[str, str]) -> subprocess.Popen[bytes]:
        with (self.data / "logs" / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        (self.data / "run" / f"{name}.pid").write_text(f"{process.pid} {start_ticks(process.pid)}")
        return process

    def pid(self, name: str) -> int | None:
        """That of the process which was started under this name, while it runs. Its start time tells it from a later one with that id."""
        file = self.data / "run" / f"{name}.pid"
        if not file.exists():
            return None
        pid, ticks = file.read_text().split()
        return int(pid) if start_ticks(int(pid)) == ticks else None

    def start(self, *roles: str) -> None:
        """[ROLE...]: starts the nodes that are down, and a process that records their metrics."""
        for node in self.nodes(roles):
            if self.pid(node.name):
                continue
            settings = [f"node.zone={node.zone}", f"node.host=machine-{self.index}", f"gateway.admin_password_file={self.certs}/password"]
            command = [MINITABLE, "node", f"--roles={node.kind}", f"--name={node.name}", f"--data-dir={self.data / node.name}"]
            command += ["--listen=0.0.0.0", f"--advertise={node.host}", f"--port={node.port}", f"--sql-port={node.port + 2}"]
            command += [f"--certs={self.certs}", f"--join={self.plan.controllers()}"]
            command += [f"--set={setting}" for setting in settings + self.plan.settings]
            gc_log = f"-Xlog:gc,gc+phases:file={self.data}/logs/{node.name}.gc:timemillis"
            java_options = ["-Xlog:async", gc_log, f"-Djava.io.tmpdir={self.data}/run", *([RECORDING] if node.kind in RECORDED_ROLES else [])]
            self.spawn(node.name, command, self.environment(node.kind, *java_options))
        if not self.pid("watch"):
            options = {"plan": self.plan_file, "index": self.index, "certs": self.certs, "data": self.data, "results": self.results}
            self.spawn("watch", [sys.executable, __file__, *(f"--{name}={value}" for name, value in options.items()), "watch"], dict(os.environ))

    def signal(self, name: str, *roles: str) -> None:
        """NAME [ROLE...]: sends the nodes a signal, such as KILL, STOP or CONT."""
        for node in self.nodes(roles):
            if pid := self.pid(node.name):
                os.kill(pid, signal.Signals[f"SIG{name}"])

    def stop(self) -> None:
        """: kills all that this script has started here."""
        for file in (self.data / "run").glob("*.pid"):
            if pid := self.pid(file.stem):
                os.killpg(pid, signal.SIGKILL)

    def sql(self, *statements: str) -> None:
        """STATEMENT...: runs them in psql."""
        address = f"postgresql://minitable@{','.join(self.gateways())}/minitable?sslmode=verify-ca&sslrootcert={self.certs}/ca.crt&connect_timeout=3"
        command = ["psql", "--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1", address]
        sys.exit(subprocess.call(command + [f"--command={statement}" for statement in statements], env=self.environment()))

    def workload(self, group: str, run: str, *options: str) -> None:
        """GROUP RUN OPTION...: runs this machine's parts of 'minitable workload' to their end. RUN names the folder of their results."""
        parts: dict[Job, subprocess.Popen[bytes]] = {}
        for part in self.nodes((group,)):
            command = [MINITABLE, "workload", f"--join={self.plan.controllers()}", f"--sql={','.join(self.gateways())}"]
            command += [f"--certs={self.certs}", f"--history={self.data / 'history' / run / part.name}"]
            command += [f"--parts={self.plan.of_kind[group]}", f"--part={part.number}", *options]
            parts[part] = self.spawn(f"{part.name}-{run}", command, self.environment(group))
        failed = [part for part, process in parts.items() if process.wait()]
        for part in parts:
            (self.results / run).mkdir(exist_ok=True)
            for pattern in ("*.measurements.json", "*.evidence.json.gz"):
                for file in (self.data / "history" / run / part.name).glob(pattern):
                    shutil.copy(file, self.results / run)
        if failed:
            sys.exit(f"{failed[0].name} failed:\n" + (self.data / "logs" / f"{failed[0].name}-{run}.log").read_text()[-2000:])

    def excerpt(self, run: str, rate: str) -> None:
        """RUN RATE: adds to the results what 'minitable check' needs for the samples up to that rate."""
        if (history := self.data / "history" / run).exists():
            subprocess.run([MINITABLE, "excerpt", str(history), f"--up-to={rate}", f"--into={self.results / run}"], check=True)

    def recordings(self, run: str, seconds: str, *roles: str) -> None:
        """RUN SECONDS [ROLE...]: adds to the results the last seconds of the nodes' flight recordings, for WhereTimeGoes.java."""
        (self.results / run).mkdir(exist_ok=True)
        for node in self.nodes(roles or RECORDED_ROLES):
            if pid := self.pid(node.name):
                file = self.results.resolve() / run / f"{node.name}.jfr"
                jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
                subprocess.run([jcmd, str(pid), "JFR.dump", f"begin=-{seconds}s", f"filename={file}"], check=True, stdout=subprocess.DEVNULL)

    def collect(self) -> None:
        """: adds to the results the metrics so far, the collectors' pauses, and both ends of each log."""
        pauses: dict[str, list[tuple[float, float]]] = {}
        for file in (self.data / "logs").glob("*.gc*"):
            found = PAUSE.findall(file.read_text())
            pauses.setdefault(file.name.split(".")[0], []).extend((int(end) / 1000, round(float(millis), 1)) for end, millis in found)
        (self.results / "pauses.json.gz").write_bytes(gzip.compress(json.dumps(pauses).encode()))
        for file in (self.data / "logs").glob("*.log"):
            text = file.read_bytes()
            (self.results / f"{file.name}.gz").write_bytes(gzip.compress(text[:LOG_END_BYTES] + text[LOG_END_BYTES:][-LOG_END_BYTES:]))
        for file in self.data.glob("*.metrics.gz"):
            shutil.copy(file, self.results)

    def watch(self) -> None:
        """: records metrics until it is killed. Each line has a time, a node or the machine, and the values that have changed."""
        tls = ssl.create_default_context(cafile=self.certs / "ca.crt")
        last: dict[str, dict[str, float]] = {}
        with gzip.open(self.data / f"{int(time.time())}.metrics.gz", "wt") as file:
            while True:
                time.sleep(WATCH_SECONDS - time.time() % WATCH_SECONDS)
                for node in [None, *self.nodes()]:
                    name = node.name if node else f"machine of {'+'.join(sorted({job.kind for job in self.jobs}))}-{self.index}"
                    if values := scrape(node, self.pid(name), tls) if node else machine_metrics(self.data):
                        changed = dict(sorted(values.items() - last.get(name, {}).items()))
                        print(json.dumps([round(time.time(), 2), name, changed]), file=file)
                        last[name] = values
                file.flush()


def process_status(pid: int | None) -> list[str]:
    """The fields of /proc/PID/stat after the state, or none if the process has ended."""
    try:
        state, *fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except OSError:
        return []
    return [] if state == "Z" else fields


def start_ticks(pid: int) -> str | None:
    status = process_status(pid)
    return status[18] if status else None


def scrape(node: Job, pid: int | None, tls: ssl.SSLContext) -> dict[str, float]:
    """Empty while the node is down or paused."""
    cpu = {"cpu_seconds_total": sum(map(int, process_status(pid)[10:12])) / os.sysconf("SC_CLK_TCK")}
    try:
        with urllib.request.urlopen(f"https://localhost:{node.port + 1}/metrics", timeout=2, context=tls) as page:
            lines = page.read().decode().splitlines()
    except (OSError, HTTPException):
        return {}
    series = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return cpu | {name.removeprefix("minitable_"): float(f"{float(value):.7g}") for name, value in series if value != "NaN"}


def machine_metrics(data: Path) -> dict[str, float]:
    user, nice, system, _, waiting, interrupts, soft_interrupts, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"user": user + nice, "kernel": system + interrupts + soft_interrupts, "waiting": waiting, "stolen": stolen}
    memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    devices = [line.split(":")[1].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if line.split(":")[0].strip() != "lo"]
    return {f"cpu_{name}_seconds_total": count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()} | {
        "memory_available_bytes": int(memory["MemAvailable:"]) * 1024,
        "disk_free_bytes": shutil.disk_usage(data).free,
        "sent_bytes_total": sum(int(device[8]) for device in devices),
        "sent_packets_total": sum(int(device[9]) for device in devices),
    }


def main() -> None:
    commands = ("start", "signal", "stop", "sql", "workload", "excerpt", "recordings", "collect", "watch")
    usage = "\n".join(f"  {name} {getattr(Machine, name).__doc__}".replace(" :", ":") for name in commands)
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"commands:\n{usage}", formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--plan", type=Path, required=True)
    parser.add_argument("--index", type=int, required=True, help="which of the plan's machines this is, from 0")
    parser.add_argument("--certs", type=Path, required=True, help="the folder from 'minitable certs'")
    parser.add_argument("--data", type=Path, required=True, help="a folder for the nodes' data, logs and histories")
    parser.add_argument("--results", type=Path, required=True, help="a folder for what is to be gathered in one place")
    parser.add_argument("command", choices=commands)
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    getattr(Machine(options), options.command)(*options.arguments)


if __name__ == "__main__":
    main()
