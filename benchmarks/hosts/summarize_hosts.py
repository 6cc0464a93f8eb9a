"""Summarizes the output of sample_host.py on several hosts over one interval."""

import argparse
import itertools
import json
from pathlib import Path

from sample_host import CPU_FIELDS

ROLES = ("worker", "store", "coordinator", "gateway", "client")
BYTE_COUNTERS = ("sent_bytes", "received_bytes", "written_bytes", "read_bytes")
TIME_COUNTERS = ("disk_busy", "cpu_pressure", "io_pressure", "memory_pressure")


def compute_rates(samples: list[dict[str, float]]) -> dict[str, float]:
    """A counter that falls was reset, because the sampler restarted."""
    increases: dict[str, float] = {}
    for previous, sample in itertools.pairwise(samples):
        for name, value in sample.items():
            increases[name] = increases.get(name, 0) + max(0, value - previous.get(name, value))
    seconds = increases["time"]
    core_seconds = sum(increases[name] for name in CPU_FIELDS)
    increases["computing"] = increases["user"] + increases["nice"]
    increases["kernel"] = increases["system"] + increases["irq"] + increases["softirq"]
    rates = {
        f"{name}, % of the cores": 100 * increases[name] / core_seconds
        for name in ("computing", "kernel", "iowait", "idle", "steal")
    }
    rates |= {f"{role}, cores": increases.get(role, 0) / seconds for role in ROLES}
    rates |= {f"{name}, MB/s": increases[name] / seconds / 1e6 for name in BYTE_COUNTERS}
    rates |= {f"{name}, % of the time": 100 * increases[name] / seconds for name in TIME_COUNTERS}
    rates["least available memory, GB"] = min(each["available_bytes"] for each in samples) / 1e9
    return rates


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start_time", type=float, help="in seconds since 1970")
    parser.add_argument("seconds", type=float)
    parser.add_argument("files", type=Path, nargs="+")
    arguments = parser.parse_args()
    rates_by_file = {}
    for file in arguments.files:
        samples = [
            sample
            for sample in map(json.loads, file.read_text().splitlines())
            if 0 <= sample["time"] - arguments.start_time <= arguments.seconds
        ]
        if len(samples) > 1:
            rates_by_file[file] = compute_rates(samples)
    print(f"{len(rates_by_file)} hosts: least, median, 90%, greatest, sum; the greatest's file")
    for name in next(iter(rates_by_file.values())):
        ranked = sorted((rates[name], file) for file, rates in rates_by_file.items())
        values = [ranked[round(share * (len(ranked) - 1))][0] for share in (0, 0.5, 0.9, 1)]
        values.append(sum(value for value, _ in ranked))
        print(f"{name:34}", *(f"{value:7.1f}" for value in values), ranked[-1][1])


if __name__ == "__main__":
    main()
