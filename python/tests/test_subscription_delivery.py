import base64
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow as pa

from fenceline.config import ClientConfig
from fenceline.subscription import open_subscription
from fenceline.transport import Transport

TIME = "2024-01-02T00:00:00Z"
SCHEMA = base64.b64encode(pa.schema([("key", pa.string())]).serialize()).decode()
EVENTS = [
    {"start": {"source": "run", "after": None}, "data": SCHEMA},
    {
        "window": {"window_end": TIME, "as_of": TIME, "content_hash": "0", "row_count": 0},
        "data": "",
    },
]


def test_window_arrives_before_the_end_of_its_http_chunk():
    window_received = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        """Like the gateway, sends a chunk's final line break only with the next chunk."""

        protocol_version = "HTTP/1.1"

        def do_GET(self):
            lines = "".join(json.dumps(event) + "\n" for event in EVENTS).encode()
            self.send_response(200)
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            self.wfile.write(b"%x\r\n%s" % (len(lines), lines))
            window_received.wait(60)
            self.close_connection = True

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        config = ClientConfig([f"http://127.0.0.1:{server.server_port}"], "token", None)
        try:
            window = next(open_subscription(Transport(config, retry_timeout_seconds=0), "run", {}))
        finally:
            window_received.set()

    assert window.window_end.isoformat() == "2024-01-02T00:00:00+00:00"


def test_reconnects_if_the_connection_breaks_before_the_start_event():
    bodies = iter(["", "".join(json.dumps(event) + "\n" for event in [*EVENTS, {"end": {}}])])

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = next(bodies).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = ClientConfig([f"http://127.0.0.1:{server.server_port}"], "token", None)
        try:
            windows = list(open_subscription(Transport(config, retry_timeout_seconds=0), "run", {}))
        finally:
            server.shutdown()

    assert len(windows) == 1
