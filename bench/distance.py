"""Puts the nodes of one machine at a distance from each other. It needs Linux and /dev/net/tun, and no netem.

Nodes listen on NEAR and advertise FAR. A packet for FAR is held for a while, and comes back with its two addresses swapped.
"""
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import struct
import subprocess
import sys
import time
from pathlib import Path

NEAR, FAR = "127.0.0.1", "127.0.0.2"
DEVICE = "far"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
MTU = 60_000


def begin(least_ms: float, jitter_ms: float) -> None:
    """Starts this program again in a network namespace of its own. There a packet takes least_ms, and on average jitter_ms more."""
    if "MINITABLE_OWN_NETWORK" not in os.environ:
        namespaces = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
        os.execvpe("unshare", ["unshare", *namespaces, sys.executable, *sys.argv], os.environ | {"MINITABLE_OWN_NETWORK": "1"})
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), IFF_TUN | IFF_NO_PI))
    Path(f"/proc/sys/net/ipv4/conf/{DEVICE}/route_localnet").write_text("1")
    for command in ("link set lo up", f"address delete {NEAR}/8 dev lo", f"address add {NEAR}/32 dev lo",
                    f"link set {DEVICE} mtu {MTU} txqueuelen 10000 up", f"route add {FAR} dev {DEVICE} src {NEAR}"):
        subprocess.check_call(["ip", *command.split()])
    multiprocessing.get_context("fork").Process(target=reflect, args=(device, least_ms / 1000, jitter_ms / 1000), daemon=True).start()


def reflect(device: int, least_seconds: float, jitter_seconds: float) -> None:
    """A connection's packets stay in order, as they do behind a busy loop."""
    held: list[tuple[float, int, bytes]] = []
    due_by_ports: dict[bytes, float] = {}
    numbers = itertools.count()
    while True:
        if select.select([device], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            packet = os.read(device, MTU)
            if packet[0] >> 4 == 4:
                ports = packet[20:24]
                due = time.monotonic() + least_seconds + jitter_seconds * random.expovariate(1)
                due_by_ports[ports] = max(due, due_by_ports.get(ports, 0))
                # No checksum depends on the order of the addresses.
                heapq.heappush(held, (due_by_ports[ports], next(numbers), packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while held and held[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(held)[2])
