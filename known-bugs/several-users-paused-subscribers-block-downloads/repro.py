"""The unread subscriptions of several users fill a gateway's memory budget, so another user's
download is refused. In the control, one user has all subscriptions.
"""

import json
import socket
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

SUBSCRIPTION_COUNT = 40
USER_COUNT = 1 if IS_CONTROL else 4
PRICES = "symbol,event_time,price\n" + "".join(
    f"K{index},2024-01-{day:02}T00:00:00Z,{index + day / 31}\n"
    for index in range(400)
    for day in range(1, 32)
)
FLOW = f"""input prices
bar 1d
for n in {list(range(100))}
  output x_{{n}} = sqrt(last(prices.price) + n)
end
"""


def main() -> None:
    cluster = Cluster("--workers", 1, "--gate-shards", 1)
    cluster.environment["FENCELINE_GATEWAY_JAVA_OPTIONS"] = "-Xmx256m"
    with cluster, ExitStack() as sockets:
        cluster.send_request("datasets/prices/import?known_delay=0s", PRICES.encode())
        cluster.run_command("snapshot", "seal")
        run_id = cluster.run_command("run", cluster.write_file("wide.flow", FLOW)).strip()
        download_token, *subscriber_tokens = (
            cluster.send_request("users", {"name": f"user{index}", "roles": ["analyst"]})["token"]
            for index in range(USER_COUNT + 1)
        )
        gateway = urlsplit(json.loads(cluster.config_file.read_text())["gateways"][0])
        for index in range(SUBSCRIPTION_COUNT):
            subscription = sockets.enter_context(socket.socket())
            subscription.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
            subscription.connect((gateway.hostname, gateway.port))
            subscription.sendall(
                f"GET /v1/results/{run_id}/subscription HTTP/1.1\r\nHost: localhost\r\n"
                f"Authorization: Bearer {subscriber_tokens[index % USER_COUNT]}\r\n\r\n".encode()
            )
        time.sleep(5)  # Lets the subscriptions reserve their windows.
        status, content = cluster.try_request(f"results/{run_id}?key=K1", token=download_token)
        check_promise("OVERLOADED" not in str(content), f"a download of one key gave {content}")
        assert status == 200, content


run_reproduction(main)
