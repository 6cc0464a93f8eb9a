"""`queued_work_millis` and the queue quota count a sweep's shared columns as free, although no
worker has them.
"""

import io
import re
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

KEY_COUNT, DAY_COUNT, MEASURED_SECONDS = 4000, 1000, 20
SIGNAL = " + ".join(f"ts_median(p + {index}, n)" for index in range(16))
# In the control, k changes the signal, so that the members share nothing.
FLOW = (
    f"input d\nbar 1d\nparam n = 5\nparam k = 0\nlet p = last(d.price){' + k' * IS_CONTROL}\n"
    f"output x = cs_sum({SIGNAL}) * k\n"
)


def main() -> None:
    with Cluster() as cluster:

        def get_worker_cpu_seconds() -> float:
            statuses = [
                Path(f"/proc/{cluster.get_process_id(f'worker-{index}')}/stat")
                .read_text()
                .split(")")[1]
                .split()
                for index in (1, 2)
            ]
            return sum(int(fields[11]) + int(fields[12]) for fields in statuses) / 100

        def get_queued_seconds() -> float:
            values = re.findall(
                r"^fenceline_node_queued_work_millis\S+ (\S+)",
                cluster.send_request("metrics").decode(),
                re.MULTILINE,
            )
            return sum(map(float, values)) / 1000

        keys = pa.array([f"K{key}" for key in range(KEY_COUNT)]).take(
            np.tile(np.arange(KEY_COUNT), DAY_COUNT)
        )
        times = pa.array(
            (18_262 + np.repeat(np.arange(DAY_COUNT), KEY_COUNT)) * 86_400 * 10**9,
            pa.timestamp("ns", "UTC"),
        )
        prices = 100 + np.random.default_rng(1).standard_normal(len(times))
        file = io.BytesIO()
        pq.write_table(
            pa.table({"symbol": keys, "event_time": times, "known_time": times, "price": prices}),
            file,
        )
        cluster.send_request(
            "datasets/d/import?file_name=a.parquet", file.getvalue(), timeout_s=120
        )
        cluster.send_request("snapshots", {})
        body = {
            "run": {"flow": {"text": FLOW}},
            "grid": {"n": list(range(40, 140)), "k": [1, 2, 3, 4, 5]},
        }
        runs = cluster.send_request("sweeps", body, timeout_s=120)["runs"]
        start_cpu_seconds, samples = get_worker_cpu_seconds(), []
        for _ in range(MEASURED_SECONDS):
            time.sleep(1)
            samples.append(get_queued_seconds())
        cpu_seconds = get_worker_cpu_seconds() - start_cpu_seconds
        waiting_count = sum(
            run["state"] == "running" and bool(run["wait_reason"])
            for run in cluster.send_request("runs?limit=1000")["runs"]
        )
        summary = (
            f"queued_work_millis was at most {max(samples):.3f} s; the workers used "
            f"{cpu_seconds:.0f} CPU-s, and {waiting_count} of {len(runs)} runs still wait"
        )
        print(summary)
        check_promise(max(samples) >= cpu_seconds / 4, summary)


run_reproduction(main)
