"""Cuts a subscription before its start event. The control cuts it among the windows."""

import json
import socket
import socketserver
import sys
import threading
import urllib.parse

sys.path.insert(0, "known-bugs")
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction


def main() -> None:
    with Cluster() as cluster:
        rows = "".join(f"A,2024-01-02T00:{minute:02}:00Z,{minute}\n" for minute in range(1, 51))
        file = cluster.write_file("prices.csv", "symbol,event_time,x\n" + rows)
        cluster.run_command("import", "prices", file, "--known-delay", "0s")
        cluster.run_command("snapshot", "seal")
        flow = cluster.write_file(
            "risk.flow",
            "flow risk\ninput prices\nbar 1m\nparam n = 1\noutput y = n * last(prices.x)\n",
        )
        run_id = cluster.run_command("run", flow).strip()
        config = json.loads(cluster.config_file.read_text())
        gateway = urllib.parse.urlsplit(config["gateways"][0])
        has_cut = threading.Event()

        class ProxyHandler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with socket.create_connection((gateway.hostname, gateway.port)) as upstream:
                    upstream.sendall(self.request.recv(65536))
                    while data := upstream.recv(65536):
                        if not has_cut.is_set():
                            while len(data) < 2000:
                                data += upstream.recv(65536)
                            has_cut.set()
                            self.request.sendall(
                                data[: 2000 if IS_CONTROL else data.index(b"\r\n\r\n") + 4]
                            )
                            return
                        self.request.sendall(data)

        proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler)
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        config["gateways"] = [f"http://127.0.0.1:{proxy.server_address[1]}"]
        proxy_config = cluster.write_file("proxy.json", json.dumps(config))
        result = cluster.try_command(
            "results", "get", run_id, "--follow", "--config", proxy_config, timeout_s=60
        )
        check_promise(result.returncode == 0, f"exit code {result.returncode}: {result.stderr}")


run_reproduction(main)
