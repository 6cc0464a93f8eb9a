"""A replay of previous(x, n = 12) over 22,000 filings uses over 10 times the CPU of the same batch
run.
"""

import os
import sys
import time
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

KEY_COUNT, MAX_CPU_RATIO = 1_000, 10
EXPRESSION = "filings.eps" if IS_CONTROL else "filings.eps / previous(filings.eps, 1200d, n = 12)"
FLOW = (
    f"flow growth\ninput filings\ncalendar XNYS\nbar 1d\noutput growth = latest({EXPRESSION}, "
    "200d)\n"
)


def create_filings() -> pd.DataFrame:
    """Quarterly filings, known 20 to 80 days after the quarter. None is revised."""
    generator = np.random.default_rng(1)
    quarters = pd.date_range("2018-03-31", periods=22, freq="QE", tz="UTC")
    event_times = quarters.repeat(KEY_COUNT)
    return pd.DataFrame(
        {
            "symbol": [f"S{index:04}" for index in range(KEY_COUNT)] * len(quarters),
            "event_time": event_times,
            "known_time": event_times
            + pd.to_timedelta(generator.integers(480, 1_920, len(event_times)), unit="h"),
            "eps": generator.normal(1, 1, len(event_times)),
        }
    )


def read_worker_cpu_seconds(cluster: Cluster) -> float:
    tick_count = 0
    for node_id in ("worker-1", "worker-2"):
        fields = (
            Path(f"/proc/{cluster.get_process_id(node_id)}/stat")
            .read_text()
            .rsplit(")", 1)[1]
            .split()
        )
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def main() -> None:
    with Cluster() as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("filings", create_filings())
        client.seal_snapshot()

        def measure_run(flow: str, **options: object) -> float:
            """Returns the workers' CPU seconds, up to a timeout of 70 s."""
            start_seconds, deadline = read_worker_cpu_seconds(cluster), time.monotonic() + 70
            run = client.run_flow(flow, wait=False, **options)
            while run.refresh_status(500).state == "running" and time.monotonic() < deadline:
                pass
            if run.status.error:
                raise RuntimeError(run.status.error)
            return round(read_worker_cpu_seconds(cluster) - start_seconds, 1)

        # These runs warm up the JIT compiler. Another max_age keeps a batch run from reusing cached
        # bars.
        batch_seconds = min(
            measure_run(FLOW.replace(" 200d", f" {days}d")) for days in (201, 202, 203, 204)
        )
        plain_flow = FLOW.replace(EXPRESSION, "filings.eps")
        plain_seconds = min(measure_run(plain_flow, mode="replay") for _ in range(3))
        replay_seconds = measure_run(FLOW, mode="replay")
        print(
            f"CPU seconds: batch {batch_seconds}, replay without previous {plain_seconds}, "
            f"replay {replay_seconds}"
        )
        check_promise(
            replay_seconds <= MAX_CPU_RATIO * max(batch_seconds, plain_seconds, 1),
            f"the replay used {replay_seconds} CPU seconds, the same batch run {batch_seconds}, "
            "and a replay without "
            f"previous {plain_seconds}",
        )


run_reproduction(main)
