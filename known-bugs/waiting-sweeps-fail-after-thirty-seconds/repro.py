"""The refusal of a sweep for planning memory states no delay, so the client gives up after 30 s.

The control submits four sweeps.
"""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

USER_COUNT = 4 if IS_CONTROL else int(os.environ.get("USER_COUNT", 50))
MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", 200))
FEATURE_COUNT = int(os.environ.get("FEATURE_COUNT", 60))
FEATURES = "".join(
    f"let f{n} = cs_zscore(ts_mean(ret, {n + 2}) / ts_std(ret, {n + 2}))\n"
    for n in range(FEATURE_COUNT)
)
FLOW = (
    "input d\nbar 1d\ndelay 0s\nparam k = 1\n"
    "let close = last(d.price)\nlet ret = log(close / lag(close, 1))\n"
    f"{FEATURES}output score = k * ({' + '.join(f'f{n}' for n in range(FEATURE_COUNT))})\n"
)


def submit_sweep(cluster: Cluster, token: str) -> str:
    config = json.loads(cluster.config_file.read_text()) | {"token": token}
    client = fenceline.connect(
        cluster.write_file(f"client-{abs(hash(token))}.json", json.dumps(config))
    )
    try:
        client.run_sweep(FLOW, {"k": range(1, MEMBER_COUNT + 1)}, wait=False)
    except fenceline.UnavailableError as error:
        return f"{error.code} {error.message[:60]}"
    return "accepted"


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1) as cluster:
        times = ["2024-01-01T12:00:00Z", "2024-01-04T12:00:00Z"]
        rows = "".join(f"K{key},{each},{each},1.5\n" for each in times for key in range(5))
        cluster.send_request(
            "datasets/d/import?file_name=a.csv",
            f"symbol,event_time,known_time,price\n{rows}".encode(),
        )
        cluster.send_request("snapshots", {})
        tokens = [
            cluster.send_request("users", {"name": f"analyst{index}", "roles": ["analyst"]})[
                "token"
            ]
            for index in range(USER_COUNT)
        ]
        start_time = time.monotonic()
        with ThreadPoolExecutor(USER_COUNT) as pool:
            outcomes = list(pool.map(lambda token: submit_sweep(cluster, token), tokens))
        print(
            f"after {time.monotonic() - start_time:.0f} s:",
            {each: outcomes.count(each) for each in set(outcomes)},
        )
        failure_count = USER_COUNT - outcomes.count("accepted")
        check_promise(
            not failure_count, f"run_sweep failed for {failure_count} of {USER_COUNT} analysts"
        )


run_reproduction(main)
