"""What a busy host does to its virtual machines, done to the processes of a benchmark for the length of a with statement."""
import multiprocessing
import os
import random
import re
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

# The rate is that of the stalls on twenty machines. Their length is a guess that gives about as many hedges.
PAUSES_A_SECOND = 0.27
SHORTEST_PAUSE_SECONDS = 0.1
MEAN_PAUSE_SECONDS = 0.35
MEAN_THEFT_SECONDS = 0.01
COLLECTOR_THREAD = re.compile(r"GC Thread#|ZWorker|Shenandoah GC")


@contextmanager
def pauses(pids: list[int], seed: float) -> Iterator[None]:
    """Stops each process at random times, whatever the others do."""
    done = threading.Event()

    def pause(pid: int, draws: random.Random) -> None:
        while not done.wait(draws.expovariate(PAUSES_A_SECOND)):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(SHORTEST_PAUSE_SECONDS + draws.expovariate(1 / (MEAN_PAUSE_SECONDS - SHORTEST_PAUSE_SECONDS)))
            os.kill(pid, signal.SIGCONT)

    threads = [threading.Thread(target=pause, args=(pid, random.Random(seed + i))) for i, pid in enumerate(pids)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        done.set()
        for thread in threads:
            thread.join()


def steal(core: int, parent: int) -> None:
    os.sched_setaffinity(0, [core])
    draws = random.Random()
    while os.getppid() == parent:
        time.sleep(draws.expovariate(1 / MEAN_THEFT_SECONDS))
        end = time.monotonic() + draws.expovariate(1 / MEAN_THEFT_SECONDS)
        while time.monotonic() < end:
            pass


def collector_threads(pids: list[int]) -> Iterator[int]:
    for pid in pids:
        for name in sorted(Path(f"/proc/{pid}/task").glob("*/comm")):
            with suppress(OSError):
                if COLLECTOR_THREAD.match(name.read_text()):
                    yield int(name.parent.name)


@contextmanager
def stolen_cpu(pids: list[int], cores: list[int]) -> Iterator[None]:
    """Takes half of each core. A guest cannot move a thread off a stolen core, so each of the collectors' workers is held to one."""
    thieves = [multiprocessing.Process(target=steal, args=(core, os.getpid()), daemon=True) for core in cores]
    workers = list(collector_threads(pids))
    try:
        for thief in thieves:
            thief.start()
            os.setpriority(os.PRIO_PROCESS, thief.pid or 0, -20)
        for number, worker in enumerate(workers):
            os.sched_setaffinity(worker, [cores[number % len(cores)]])
        yield
    finally:
        for thief in multiprocessing.active_children():
            thief.kill()
        for worker in workers:
            with suppress(ProcessLookupError):
                os.sched_setaffinity(worker, cores)
