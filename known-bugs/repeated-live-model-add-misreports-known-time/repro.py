"""The answer to `model add --live` is lost, and the CLI repeats the request by itself after a later
version was added.
"""

import json
import socket
import sys
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

MODEL = (
    "tree\nversion=v4\nnum_class=1\nmax_feature_idx=0\nobjective=regression\n\nTree=0\n"
    "num_leaves=1\nsplit_feature=\n"
    "threshold=\ndecision_type=\nleft_child=\nright_child=\nleaf_value={}\n\nend of trees\n"
)
FLOW = (
    "input prices\ninput ranker\nbar 500ms\ndelay 0s\noutput score = predict(ranker, "
    "[latest(prices.price, 36500d)])\n"
)
PRICES = b"symbol,event_time,known_time,price\nA,2024-02-02T00:00:00Z,2024-02-02T00:00:00Z,100\n"


def start_proxy(gateway_port: int, on_first_answer) -> int:
    """Forwards connections. Drops the first answer to a model's upload, once `on_first_answer` has
    returned.
    """
    server, has_dropped = socket.create_server(("127.0.0.1", 0)), threading.Event()

    def copy_bytes(source: socket.socket, target: socket.socket, is_answer: bool) -> None:
        try:
            while chunk := source.recv(65536):
                if is_answer and b'"feature_count"' in chunk and not has_dropped.is_set():
                    has_dropped.set()
                    on_first_answer()
                    if not IS_CONTROL:
                        break
                target.sendall(chunk)
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept_connections() -> None:
        while True:
            client, gateway = (
                server.accept()[0],
                socket.create_connection(("127.0.0.1", gateway_port)),
            )
            threading.Thread(target=copy_bytes, args=(client, gateway, False), daemon=True).start()
            threading.Thread(target=copy_bytes, args=(gateway, client, True), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return server.getsockname()[1]


def main() -> None:
    with Cluster("--workers", 1, "--coordinators", 1, "--stores", 1, "--gateways", 1) as cluster:
        cluster.send_request("datasets/prices/import", PRICES)
        cluster.send_request("models/ranker?live=true", MODEL.format(0).encode())
        run_id = cluster.send_request("runs", {"flow": {"text": FLOW}, "mode": "live"})["run_id"]

        def list_scores() -> list[float]:
            rows = cluster.send_request(f"results/{run_id}?format=jsonl").splitlines()
            scores = [json.loads(row)["score"] for row in rows]
            return [
                score
                for index, score in enumerate(scores)
                if index == 0 or score != scores[index - 1]
            ]

        def add_second_version() -> None:
            time.sleep(1.5)
            cluster.send_request("models/ranker?live=true", MODEL.format(2).encode())
            time.sleep(1.5)

        wait_until(list_scores, 60, "the first window")
        config = json.loads(cluster.config_file.read_text())
        proxy_port = start_proxy(urlsplit(config["gateways"][0]).port, add_second_version)
        proxy_config = cluster.write_file(
            "proxy.json", json.dumps(config | {"gateways": [f"http://127.0.0.1:{proxy_port}"]})
        )
        cluster.environment = cluster.environment | {"FENCELINE_CONFIG": str(proxy_config)}
        result = cluster.try_command(
            "model", "add", "ranker", cluster.write_file("model.txt", MODEL.format(1)), "--live"
        )
        end_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 2))
        wait_until(
            lambda: cluster.send_request(f"runs/{run_id}")["published_through"] > end_time,
            60,
            "later windows",
        )
        scores = list_scores()
        assert scores[:3] == [0, 1, 2], scores
        check_promise(
            scores == [0, 1, 2],
            f"models 1 and 2 were each added once, but the stream published the scores {scores}. "
            f"The CLI exited with {result.returncode}: {result.stdout}{result.stderr}",
        )


run_reproduction(main)
