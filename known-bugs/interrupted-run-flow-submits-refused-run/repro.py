"""Ctrl-C in run_flow, while it waits for a full queue, does not end the call, and later submits the
run.

The trigger is that the user's queue is full, so that the submission gets 429. In the control it has
room. The only worker is stopped in both, so that the queue needs no CPU time.
"""

import itertools
import signal
import subprocess
import sys
import time
import warnings
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import fenceline
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

EXIT_TIMEOUT_SECONDS = 20
ANALYST_PROGRAM = """
import logging, signal, sys, fenceline
signal.signal(signal.SIGINT, signal.default_int_handler)
logging.basicConfig(stream=sys.stdout)
client = fenceline.connect(sys.argv[1])
client.run_flow("flow signal\\ninput prices\\nbar 1d\\noutput x = -last(prices.price)\\n")
"""


def main() -> None:
    warnings.simplefilter("ignore")
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1) as cluster:
        rows = "".join(f"K{key},2024-01-0{1 + key % 8}T00:00Z,1.5\n" for key in range(2_000))
        cluster.run_command(
            "import",
            "prices",
            cluster.write_file("prices.csv", "symbol,event_time,price\n" + rows),
            "--known-delay",
            "0s",
        )
        cluster.run_command("snapshot", "seal", "prices")
        config_file = cluster.directory / "alice.json"
        cluster.run_command(
            "user",
            "add",
            "alice",
            "--role=analyst",
            "--max-queue-seconds=1",
            "--output",
            config_file,
        )
        client = fenceline.connect(config_file, retry_timeout_seconds=0)
        client.run_flow(
            "flow signal\ninput prices\nbar 1d\noutput x = last(prices.price)\n",
            show_progress=False,
        )
        cluster.kill_nodes("worker-1")
        factors = itertools.count(2)

        def is_queue_full() -> bool:
            try:
                text = (
                    f"flow load\ninput prices\nbar 1s\noutput x = cs_sum(ts_std({next(factors)} "
                    "* last(prices.price), 10))\n"
                )
                client.run_flow(text, wait=False)
            except fenceline.UnavailableError as error:
                return error.retry_after_seconds is not None
            time.sleep(0.6)
            return False

        if not IS_CONTROL:
            wait_until(is_queue_full, 90, "a full queue")
        log_file = cluster.directory / "analyst.log"
        with log_file.open("w") as log:
            analyst = subprocess.Popen(
                [sys.executable, "-u", "-c", ANALYST_PROGRAM, config_file],
                stdout=log,
                stderr=subprocess.DEVNULL,
            )
        try:
            wait_until(
                lambda: (
                    "Trying again" in log_file.read_text()
                    or len(client.list_runs(flow="signal")) == 2
                ),
                60,
                "the submission",
            )
            was_refused = len(client.list_runs(flow="signal")) == 1
            analyst.send_signal(signal.SIGINT)
            try:
                analyst.wait(EXIT_TIMEOUT_SECONDS)
                has_exited = True
            except subprocess.TimeoutExpired:
                has_exited = False
            # The queue empties.
            for run in client.list_runs(flow="load", state="running"):
                run.cancel()
            analyst.wait(90)
        finally:
            analyst.kill()
        print(log_file.read_text(), cluster.run_command("flow", "versions", "alice:signal"), sep="")
        runs = client.list_runs(flow="signal")
        row_count = client.get_results("signal@latest").to_arrow().num_rows
        check_promise(
            has_exited and (len(runs) == 1 or not was_refused),
            f"{EXIT_TIMEOUT_SECONDS} s after Ctrl-C, has_exited={has_exited}. Once the queue had "
            "room, the flow had the runs "
            f"{runs}, and signal@latest had {row_count} rows",
        )


run_reproduction(main)
