"""Records a history of clients under faults, and checks it. See docs/history-check.md."""

import argparse
import os
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from functools import partial
from pathlib import Path
from random import Random

from history_check.checks import CHECKS, Model
from history_check.cluster import BUCKET_BACKUP, LocalCluster
from history_check.comparison import count_differences
from history_check.faults import FAULT_WEIGHTS, FaultInjector
from history_check.load import Load
from history_check.mutations import count_missed_mutations
from history_check.record import Api, History, read_events

NAMESPACE_VARIABLE = "HISTORY_CHECK_IN_NAMESPACE"
COMMAND = [sys.executable, "-B", "-m", "history_check"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["record", "check", "mutate", "compare"])
    parser.add_argument("output_directory", type=lambda path: Path(path).resolve())
    parser.add_argument(
        "--faults", default=",".join(FAULT_WEIGHTS), help="comma-separated kinds, or none"
    )
    parser.add_argument(
        "--allow-delayed-requests",
        action="store_true",
        help="send a conflicting request without waiting for timed-out ones",
    )
    for name, default in (
        ("seed", 1),
        ("seconds", 240),
        ("fault-threads", 2),
        ("idle-seconds", 15),
        ("coordinators", 3),
        ("stores", 4),
        ("workers", 3),
        ("print-count", 4),
    ):
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser.parse_args()


def record_campaign(options: argparse.Namespace, history_file: Path) -> None:
    history = History(history_file)
    cluster = LocalCluster(options.output_directory / "cluster", history)
    kinds = [] if options.faults == "none" else options.faults.split(",")
    try:
        cluster.create_cluster(
            [
                "--coordinators",
                options.coordinators,
                "--stores",
                options.stores,
                "--gateways",
                2,
                "--workers",
                options.workers,
                "--worker-heap",
                950,
                "--slots",
                4,
                "--gate-shards",
                3,
                *(cluster.create_bucket() if {"bucket", "follower"} & set(kinds) else []),
            ],
            "clock" in kinds,
        )
        api = Api(cluster.config_file, history)
        api.send_request("health/ready")
        cluster.start_nodes(["follower"] if "follower" in kinds else [])
        faults = FaultInjector(
            cluster, api, kinds, options.idle_seconds, options.allow_delayed_requests
        )
        load = Load(cluster.config_file, history, options.seed, faults)
        load.start_clients()
        stop_event = threading.Event()
        threads = [
            load.start_loop(
                f"faults-{index}",
                0.5,
                partial(faults.inject_fault, Random(options.seed * 100 + index)),
                stop_event,
            )
            for index in range(options.fault_threads if kinds else 0)
        ]
        time.sleep(options.seconds)
        stop_event.set()
        for thread in threads:
            thread.join()
        faults.restart_crashed_nodes()
        api.send_request("health/ready")
        time.sleep(15 if kinds else 0)
        backups: list[tuple[list[str], int]] = []
        if "follower" in kinds:
            backups.append((BUCKET_BACKUP, faults.kill_follower()))
        if faults.backup_time:
            backups.append(([str(faults.backup_directory)], faults.backup_time))
        load.stop_clients()
        load.read_final_state(history_file)
        cluster.kill_nodes(cluster.list_nodes())
        for index, (source, backup_time) in enumerate(backups):
            restored = LocalCluster(options.output_directory / f"restored-{index}", history)
            restored.environment = cluster.environment | {
                "FENCELINE_WORKER_JAVA_OPTIONS": "-Xms256m -Xmx950m"
            }
            with restored.restore_backup(source):
                load.read_restored_state(history_file, restored.config_file, backup_time)
    except Exception:
        history.write_event("client_error", error=traceback.format_exc()[-1500:])
        traceback.print_exc()
    finally:
        cluster.kill_nodes(list(cluster.processes))


def count_violations(history_file: Path, print_count: int) -> int:
    model = Model(read_events(history_file))
    violation_counts: Counter[str] = Counter()
    for check_history in CHECKS:
        for promise, description in check_history(model):
            violation_counts[promise] += 1
            if violation_counts[promise] <= print_count:
                print(f"VIOLATION [{promise}] {description[:2500]}", flush=True)
    model.counts.update({kind: len(events) for kind, events in model.events.items() if events})
    model.counts.update(f"fault {event['fault']}" for event in model.events["fault"])
    print("counts:", dict(sorted(model.counts.items())))
    print("violations:", dict(violation_counts))
    return violation_counts.total()


def main() -> int:
    options = parse_options()
    history_file = options.output_directory / "history.jsonl"
    if options.command == "mutate":
        return count_missed_mutations(history_file)
    if options.command in ("record", "compare"):
        if os.environ.get(NAMESPACE_VARIABLE) != str(os.getpid()):
            os.execvpe(
                "unshare",
                ["unshare", "-n", *COMMAND, *sys.argv[1:]],
                os.environ | {NAMESPACE_VARIABLE: str(os.getpid())},
            )
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        signal.signal(
            signal.SIGTERM, lambda *_: sys.exit(2)
        )  # Unwinds the stack, which stops the nodes.
        options.output_directory.mkdir(parents=True)
        if options.command == "compare":
            return count_differences(options.output_directory, options.seed, options.seconds)
        record_campaign(options, history_file)
        os.execv(
            sys.executable, [*COMMAND, "check", str(options.output_directory)]
        )  # Ends blocked client threads.
    return count_violations(history_file, options.print_count)


if __name__ == "__main__":
    sys.exit(int(main() > 0))
