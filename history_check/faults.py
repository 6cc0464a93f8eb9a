"""Overlapping faults. Disks are discarded one at a time, as docs/guarantees.md assumes."""

import itertools
import json
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from random import Random
from typing import Any

from history_check.cluster import LocalCluster
from history_check.record import SECOND, Api, Response
from history_check.types import JsonObject

FAULT_WEIGHTS = {
    "kill": 5,
    "pause": 5,
    "partition": 5,
    "disk": 2,
    "full": 1,
    "membership": 1,
    "clock": 2,
    "bucket": 2,
    "power": 0.4,
    "backup": 0.5,
    "follower": 1,
}
ROLES = ["coordinator", "store", "gateway", "worker", "worker"]
RECOVERY_TIMEOUT_SECONDS = 240
BURST_SECONDS = 18
MAX_BACKUP_AGE_SECONDS = 15


class NodeBusy(Exception):
    pass


class FaultInjector:
    def __init__(
        self,
        cluster: LocalCluster,
        api: Api,
        kinds: list[str],
        idle_seconds: int,
        allows_delayed_requests: bool,
    ) -> None:
        self.cluster, self.api, self.kinds, self.idle_seconds = cluster, api, kinds, idle_seconds
        self.allows_delayed_requests = allows_delayed_requests
        self.burst_lock, self.burst_end_time = threading.Lock(), 0.0
        self.lock, self.fault_ids = threading.Lock(), itertools.count(1)
        self.busy_nodes: set[str] = set()
        self.delaying_fault_ids: set[int] = set()
        self.backup_directory = cluster.directory.with_name("backup")
        self.backup_time: int | None = None
        self.run_nft(
            "add table inet marks\n"
            "add chain inet marks output { type filter hook output priority 0; }\n"
            + "\n".join(
                f"add rule inet marks output ct state new meta skgid {group_id} ct mark set "
                f"{group_id}"
                for group_id in range(45000, 45060)
            )
        )

    def run_nft(self, script: str) -> None:
        subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)

    def wait_for_delayed_requests(self, response: Response) -> None:
        """A request without an answer can take effect until the pauses and partitions of its time
        have ended.
        """
        if response.attempt_count > 1 and not self.allows_delayed_requests:
            fault_ids = set(self.delaying_fault_ids)
            while fault_ids & self.delaying_fault_ids:
                time.sleep(0.2)
            time.sleep(8)

    @contextmanager
    def reserve_nodes(self, kind: str, names: list[str], **details: Any) -> Iterator[int]:
        with self.lock:
            if self.busy_nodes & set(names) or any(
                "-" in name and name not in self.cluster.node_options for name in names
            ):
                raise NodeBusy
            self.busy_nodes.update(names)
        fault_id, start_time = next(self.fault_ids), time.time_ns()
        if kind in ("pause", "partition"):
            self.delaying_fault_ids.add(fault_id)
        self.api.history.write_event("fault_start", fault=kind, nodes=names, **details)
        try:
            yield fault_id
        finally:
            self.api.history.write_event(
                "fault", start_time=start_time, fault=kind, nodes=names, **details
            )
            self.delaying_fault_ids.discard(fault_id)
            self.busy_nodes.difference_update(names)

    def restart_crashed_nodes(self) -> None:
        for name in [*self.cluster.list_nodes(), "follower"]:
            with self.lock:
                if (
                    name not in self.busy_nodes
                    and name in self.cluster.processes
                    and self.cluster.record_exit(name)
                ):
                    self.cluster.start_nodes([name])

    def wait_for_burst(self) -> None:
        """Between bursts of faults, all nodes are up for idle_seconds, so that the load makes
        progress.
        """
        with self.burst_lock:
            if time.monotonic() > self.burst_end_time:
                for _ in range(40):
                    self.restart_crashed_nodes()
                    response = self.api.send_once("cluster")
                    nodes = response.parse_json()["nodes"] if response.status == 200 else []
                    if not self.delaying_fault_ids and {
                        node["id"] for node in nodes if node["state"] != "down"
                    } >= set(self.cluster.list_nodes()):
                        break
                    time.sleep(1)
                time.sleep(self.idle_seconds)
                self.burst_end_time = time.monotonic() + BURST_SECONDS

    def inject_fault(self, generator: Random) -> None:
        self.wait_for_burst()
        kind = generator.choices(self.kinds, [FAULT_WEIGHTS[kind] for kind in self.kinds])[0]
        try:
            getattr(self, f"inject_{kind}")(generator)
            time.sleep(generator.uniform(1, 9))
        except NodeBusy:
            pass

    def select_nodes(self, generator: Random) -> list[str]:
        names = self.cluster.list_nodes(generator.choice(ROLES))
        return generator.sample(names, generator.choices([1, 2, len(names)], [12, 1, 1])[0])

    def inject_kill(self, generator: Random, names: list[str] | None = None) -> None:
        names = names or self.select_nodes(generator)
        with self.reserve_nodes("kill", names):
            self.cluster.kill_nodes(names)
            time.sleep(generator.choice([0, 0, 2, 6, 12]))
            self.cluster.start_nodes(names)
            time.sleep(4)

    def inject_power(self, generator: Random) -> None:
        self.inject_kill(
            generator, [name for name in self.cluster.list_nodes() if name not in self.busy_nodes]
        )

    def inject_pause(self, generator: Random, names: list[str] | None = None) -> None:
        names = names or self.select_nodes(generator)
        with self.reserve_nodes("pause", names):
            for seconds in generator.choice([[0.4] * 5, [1.5] * 3, [4.0], [7.0], [13.0], [24.0]]):
                self.cluster.signal_nodes(names, signal.SIGSTOP)
                time.sleep(seconds)
                self.cluster.signal_nodes(names, signal.SIGCONT)
                time.sleep(generator.random())

    def inject_bucket(self, generator: Random) -> None:
        generator.choice([self.inject_kill, self.inject_pause])(generator, ["bucket"])

    def inject_follower(self, generator: Random) -> None:
        generator.choice([self.inject_kill, self.inject_pause])(generator, ["follower"])

    def kill_follower(self) -> int:
        """Returns a time before which the status says that the continuous backup has everything."""
        backup_times: list[int] = []

        def is_current() -> bool:
            response = self.api.send_request("cluster", timeout=15)
            age_seconds = response.parse_json()["backup_age_seconds"]
            if age_seconds is not None and age_seconds < MAX_BACKUP_AGE_SECONDS:
                backup_times.append(response.start_time - (age_seconds + 1) * SECOND)
            return bool(backup_times)

        self.wait_until(is_current, f"backup_age_seconds below {MAX_BACKUP_AGE_SECONDS}")
        self.cluster.kill_nodes(["follower"])
        return backup_times[0]

    def inject_partition(self, generator: Random) -> None:
        names = self.cluster.list_nodes()
        shape = generator.choice(["node", "node", "host", "role", "link"])
        side = [
            generator.choice(self.cluster.list_nodes(role))
            for role in (ROLES[:4] if shape == "host" else [generator.choice(ROLES)])
        ]
        others = [
            name
            for name in (
                self.cluster.list_nodes(generator.choice(ROLES)) if shape == "role" else names
            )
            if name not in side
        ]
        others = generator.sample(others, len(others) // 2) if shape == "link" else others
        direction = generator.choice(["both", "both", "inbound", "outbound"])
        links = [(source, target) for source in side for target in others if direction != "inbound"]
        links += [
            (source, target) for source in others for target in side if direction != "outbound"
        ]
        with self.reserve_nodes(
            "partition", [], side=side, others=others, direction=direction
        ) as fault_id:
            table, ports, get_mark = (
                f"inet fault{fault_id}",
                self.cluster.ports,
                self.cluster.get_group_id,
            )
            rules = [
                f"add table {table}",
                f"add chain {table} input {{ type filter hook input priority 0; }}",
            ]
            for source, target in links:
                rules.append(
                    f"add rule {table} input ct mark {get_mark(source)} tcp dport {ports[target]} "
                    "drop"
                )
                rules.append(
                    f"add rule {table} input ct mark {get_mark(target)} tcp sport {ports[source]} "
                    "drop"
                )
            self.run_nft("\n".join(rules))
            time.sleep(generator.choice([1, 3, 7, 13, 24]))
            self.run_nft(f"delete table {table}")

    def inject_clock(self, generator: Random) -> None:
        name = generator.choice(list(self.cluster.clock_files))
        offset = generator.choice([-1, 1]) * generator.choice([3, 30, 3600, 86400 * 10])
        with self.reserve_nodes("clock", ["clock"], node=name, offset=offset):
            self.cluster.set_clock_offset(name, offset)
            time.sleep(generator.choice([4, 10, 20]))
            self.cluster.set_clock_offset(name, 0)

    def get_metrics(self, name: str) -> JsonObject:
        nodes = self.api.fetch_json("cluster", timeout=15)["nodes"]
        return next(
            (node["metrics"] for node in nodes if node["id"] == name and node["state"] != "down"),
            {},
        )

    def wait_until(self, condition: Callable[[], object], description: str) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                self.kinds = [kind for kind in self.kinds if kind not in ("disk", "membership")]
                raise TimeoutError(f"timeout after {RECOVERY_TIMEOUT_SECONDS} s: {description}")
            time.sleep(1)

    def wait_for_recovery(self, name: str) -> None:
        start_time = time.monotonic()
        time.sleep(8)

        def has_recovered() -> bool:
            metrics = self.get_metrics(name)
            if metrics.get(
                "uptime_seconds", 1e9
            ) > time.monotonic() - start_time + 1 or metrics.get("recovering_group_count"):
                return False
            return (
                not name.startswith("store")
                or self.api.fetch_json(f"nodes/{name}/stop-safety", timeout=15)["is_safe"]
            )

        self.wait_until(has_recovered, f"recovery of {name}")

    def inject_disk(self, generator: Random) -> None:
        name = generator.choice(
            self.cluster.list_nodes(generator.choice(["coordinator", "store", "store", "worker"]))
        )
        condition, directory = (
            generator.choice(["old", "empty"]),
            self.cluster.directory / "nodes" / name,
        )
        with self.reserve_nodes("disk", [name, "redundancy"], condition=condition):
            if condition == "old":
                self.cluster.signal_nodes([name], signal.SIGSTOP)
                time.sleep(0.2)
                subprocess.run(
                    ["cp", "-a", "--sparse=always", directory, directory.with_suffix(".old")]
                )
                self.cluster.signal_nodes([name], signal.SIGCONT)
                time.sleep(generator.choice([3, 10, 30]))
            self.cluster.kill_nodes([name])
            shutil.rmtree(directory)
            if condition == "old":
                directory.with_suffix(".old").rename(directory)
            self.cluster.start_nodes([name])
            self.wait_for_recovery(name)

    def inject_full(self, generator: Random) -> None:
        stores = self.cluster.list_nodes("store")
        names = generator.sample(stores, generator.choice([1, 2, len(stores)]))
        with self.reserve_nodes("full", names):
            capacities = [
                int(
                    self.get_metrics(name).get("stored_bytes", 10**6)
                    * generator.choice([1, 1.05, 1.15])
                )
                for name in names
            ]
            for name, capacity in zip(names, capacities, strict=False):
                self.cluster.kill_nodes([name])
                self.cluster.start_nodes([name], f"--capacity-bytes={max(capacity, 10**6)}")
                time.sleep(2)
            time.sleep(15)
            for name in names:
                self.cluster.kill_nodes([name])
                self.cluster.start_nodes([name])
                time.sleep(2)

    def inject_membership(self, generator: Random) -> None:
        role = generator.choice(["coordinator", "store", "worker"])
        old_name = generator.choice(
            [name for name in self.cluster.list_nodes(role) if name not in self.cluster.clock_files]
        )

        def try_change(action: str, name: str) -> bool:
            response = self.api.send_once(f"nodes/{name}/{action}", {}, timeout=40)
            return (response.status == 200 and response.parse_json().get("is_drained", True)) or (
                action,
                response.status,
            ) == ("remove", 404)

        with self.reserve_nodes("membership", [old_name, "redundancy"]) as fault_id:
            name, port = f"{role}-{100 + fault_id}", 10000 + fault_id
            self.busy_nodes.add(name)
            self.cluster.ports[name] = port
            self.cluster.node_options[name] = [
                "--address",
                f"127.0.0.1:{port}",
                "--failure-domain",
                name,
            ]
            self.cluster.start_nodes([name])
            self.wait_until(lambda: try_change("add", name), f"addition of {name}")
            self.busy_nodes.discard(name)
            self.write_coordinator_list()
            self.wait_until(lambda: try_change("drain", old_name), f"drain of {old_name}")
            self.cluster.kill_nodes([old_name])
            del self.cluster.node_options[old_name]
            shutil.rmtree(self.cluster.directory / "nodes" / old_name)
            self.write_coordinator_list()
            self.wait_until(lambda: try_change("remove", old_name), f"removal of {old_name}")

    def write_coordinator_list(self) -> None:
        path = self.cluster.directory / "cluster.json"
        members = [
            {"node_id": name, "address": f"127.0.0.1:{self.cluster.ports[name]}"}
            for name in self.cluster.list_nodes("coordinator")
        ]
        path.with_suffix(".next").write_text(
            json.dumps(json.loads(path.read_text()) | {"coordinators": members})
        )
        path.with_suffix(".next").rename(path)

    def inject_backup(self, _: Random) -> None:
        with self.reserve_nodes("backup", ["backup"]):
            start_time = time.time_ns()
            if self.cluster.run_command(
                "cluster",
                "backup",
                self.backup_directory,
                "--dir",
                self.cluster.directory,
                is_checked=False,
            ):
                self.backup_time = start_time
