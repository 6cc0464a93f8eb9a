"""A delayed sweep whose connection stays open replaces a later definition as the latest version.

The script acts as a proxy that delays the body and hides its client's disconnection. The control
passes the disconnection on.
"""

import json
import socket
import sys
import time
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

PRICES = b"symbol,event_time,price\nA,2024-01-02T00:00:00Z,1\n"
FLOW = "flow signal\ninput prices\nbar 1d\nparam scale = 1\noutput {} = last(prices.price) * scale"
SWEEP = {"run": {"flow": {"text": FLOW.format("old_score")}}, "grid": {"scale": [1, 2]}}


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        cluster.send_request("datasets/prices/import?known_delay=0s", PRICES)
        cluster.run_command("snapshot", "seal")
        config = json.loads(cluster.config_file.read_text())
        body = json.dumps(SWEEP).encode()
        with closing(HTTPConnection(urlsplit(config["gateways"][0]).netloc, timeout=60)) as proxy:
            proxy.putrequest("POST", "/v1/sweeps")
            proxy.putheader("Authorization", f"Bearer {config['token']}")
            proxy.putheader("Content-Length", str(len(body)))
            proxy.endheaders()
            time.sleep(5)  # Exceeds the 2 s within which requests count as concurrent.
            flow = {"text": FLOW.format("new_score")}
            cluster.send_request("runs", {"flow": flow, "wait_millis": 30_000})
            expected_versions = cluster.run_command("flow", "versions", "signal")
            proxy.send(body)
            if IS_CONTROL:
                proxy.sock.shutdown(socket.SHUT_WR)
            print("HTTP status of the sweep:", proxy.getresponse().status)
        versions = cluster.run_command("flow", "versions", "signal")
        check_promise(
            len(versions.splitlines()) == len(expected_versions.splitlines()),
            f"the abandoned sweep added versions after the later definition: {versions}",
        )


run_reproduction(main)
