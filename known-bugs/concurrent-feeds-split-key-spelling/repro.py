"""Two feeds that send a new key at once, as 700 and as 700.0, store it under both spellings."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

KEY_COUNT = 20


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        paths = [f"datasets/prices/producers/{name}" for name in ("integers", "floats")]
        session = {"session_id": "s", "repeats": "records"}
        states = {path: cluster.send_request(f"{path}/open", session) for path in paths}

        def append_row(path: str, key: str) -> bool:
            state = states[path]
            query = f"fence_token={state['fence_token']}&sequence={state['next_sequence']}"
            body = f"symbol,event_time,price\n{key},2024-01-02T10:00:00Z,1\n".encode()
            status, content = cluster.try_request(f"{path}/batches?{query}", body)
            assert status == 200 or "another spelling" in content["message"], content
            state["next_sequence"] += status == 200
            return status == 200

        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            split_count = sum(
                sum(executor.map(append_row, paths, [f"{key}", f"{key}.0"])) == 2
                for key in range(700, 700 + KEY_COUNT)
            )
        check_promise(split_count == 0, f"{split_count} of {KEY_COUNT} keys have two spellings")


run_reproduction(main)
