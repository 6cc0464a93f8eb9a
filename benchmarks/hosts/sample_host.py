"""Prints this host's cumulative resource counters as one JSON object a second. Linux only."""

import argparse
import json
import os
import re
import time
from pathlib import Path

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
NODE_ID_PATTERN = re.compile(rb"--id=(\w+)-\d+")


def read_fields(path: str, first_field: str) -> list[str]:
    """Returns the fields that follow `first_field` in the first line of `path` that has it."""
    for line in Path(path).read_text().splitlines():
        fields = line.replace(":", " ").split()
        if first_field in fields:
            return fields[fields.index(first_field) + 1 :]
    raise ValueError(f"{path} has no line with {first_field}")


def read_host_counters(interface: str, disk: str) -> dict[str, float]:
    ticks = read_fields("/proc/stat", "cpu")
    network = read_fields("/proc/net/dev", interface)
    sectors = read_fields("/proc/diskstats", disk)
    counters = {name: int(ticks[i]) / TICKS_PER_SECOND for i, name in enumerate(CPU_FIELDS)}
    counters["received_bytes"] = int(network[0])
    counters["sent_bytes"] = int(network[8])
    counters["read_bytes"] = int(sectors[2]) * SECTOR_BYTES
    counters["written_bytes"] = int(sectors[6]) * SECTOR_BYTES
    counters["disk_busy"] = int(sectors[9]) / 1e3
    counters["available_bytes"] = int(read_fields("/proc/meminfo", "MemAvailable")[0]) * 1024
    for resource in ("cpu", "io", "memory"):
        total_micros = read_fields(f"/proc/pressure/{resource}", "some")[-1].split("=")[1]
        counters[f"{resource}_pressure"] = int(total_micros) / 1e6
    return counters


class RoleMeter:
    """Sums the CPU seconds of the nodes by role. An ended node counts up to its last sample."""

    def __init__(self) -> None:
        self._usage_by_pid: dict[str, tuple[str, float]] = {}

    def read_counters(self) -> dict[str, float]:
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if (process / "comm").read_text() == "java\n":
                    match = NODE_ID_PATTERN.search((process / "cmdline").read_bytes())
                    fields = (process / "stat").read_text().split()
                    seconds = (int(fields[13]) + int(fields[14])) / TICKS_PER_SECOND
                    role = match[1].decode() if match else "client"
                    # An ended process has no command line, so it keeps its first role.
                    role = self._usage_by_pid.get(process.name, (role, 0))[0]
                    self._usage_by_pid[process.name] = (role, seconds)
            except OSError:
                continue
        counters: dict[str, float] = {}
        for role, seconds in self._usage_by_pid.values():
            counters[role] = counters.get(role, 0) + seconds
        return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface", help="the network interface, such as eth0")
    parser.add_argument("disk", help="the block device, such as nvme0n1")
    arguments = parser.parse_args()
    roles = RoleMeter()
    while True:
        counters = read_host_counters(arguments.interface, arguments.disk) | roles.read_counters()
        counters["time"] = time.time()
        print(json.dumps({name: round(value, 2) for name, value in counters.items()}), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
