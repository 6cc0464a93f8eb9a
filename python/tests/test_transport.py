import json
import socket
import subprocess
import sys
import threading
from dataclasses import fields
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from unittest import mock

import pyarrow as pa
import pytest

import fenceline
from fenceline.config import ClientConfig
from fenceline.frames import encode_table
from fenceline.run import Run, RunStatus
from fenceline.transport import Request, Transport


class TruncatingHandler(BaseHTTPRequestHandler):
    """Closes the connection between two Arrow batches, where a stream may validly end."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        batch = next(encode_table(pa.table({"value": [1.0]})))
        self.send_response(200)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        self.wfile.write(b"%x\r\n%s\r\n" % (len(batch), batch))
        self.close_connection = True


def test_truncated_download_is_an_error():
    with ThreadingHTTPServer(("127.0.0.1", 0), TruncatingHandler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        config = ClientConfig([f"http://127.0.0.1:{server.server_port}"], "token", None)

        with pytest.raises(fenceline.UnavailableError):
            Transport(config, retry_timeout_seconds=0).fetch_table(Request("/"))


class RefusingHandler(BaseHTTPRequestHandler):
    """Refuses the first three requests, as a gateway does while the user's queue is full."""

    request_count = 0

    def do_GET(self):
        RefusingHandler.request_count += 1
        is_refused = RefusingHandler.request_count <= 3
        error = {"code": "OVERLOADED", "message": "The queue is full", "retryable": True}
        body = json.dumps(error if is_refused else {}).encode()
        self.send_response(429 if is_refused else 200)
        self.send_header("Retry-After", "40")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_waits_for_retry_after_unless_retries_are_disabled(monkeypatch, caplog):
    delays = []
    monkeypatch.setattr(
        "fenceline.transport.time",
        SimpleNamespace(sleep=delays.append, monotonic=lambda: sum(delays)),
    )
    with ThreadingHTTPServer(("127.0.0.1", 0), RefusingHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = ClientConfig([f"http://127.0.0.1:{server.server_port}"], "token", None)

        with pytest.raises(fenceline.UnavailableError) as refusal:
            Transport(config, retry_timeout_seconds=0).fetch_json(Request("/"))
        reply = Transport(config, retry_timeout_seconds=30).fetch_json(Request("/"))
        server.shutdown()

    assert refusal.value.retry_after_seconds == 40
    assert (reply, delays) == ({}, [40, 40])
    assert "The queue is full. Trying again in 40 s" in caplog.text


@pytest.mark.parametrize("is_waiting", [True, False])
def test_interrupted_submission_does_not_wait_for_a_full_queue(monkeypatch, is_waiting):
    error = fenceline.UnavailableError("OVERLOADED", "The queue is full")
    error.retry_after_seconds = 40
    # The interrupt comes during the wait after a refusal, or during the first request.
    call = mock.Mock(side_effect=[error] if is_waiting else [KeyboardInterrupt, error])
    sleep = mock.Mock(side_effect=[KeyboardInterrupt] if is_waiting else [])
    monkeypatch.setattr(Transport, "_call_until_answered", call)
    monkeypatch.setattr("fenceline.transport.time", SimpleNamespace(sleep=sleep, monotonic=float))
    transport = Transport(ClientConfig(["http://127.0.0.1:1"], "token", None), 30)

    with pytest.raises(KeyboardInterrupt):
        fenceline.Client(transport).run_flow("input prices\nbar 1d\noutput x = 1")

    assert (call.call_count, sleep.call_count) == ((1, 1) if is_waiting else (2, 0))


class SlowHostHandler(BaseHTTPRequestHandler):
    """Answers with the path, and says that its host is slow."""

    def do_GET(self):
        self.send_response(200)
        self.send_header("Fenceline-Slow-Host", "1")
        self.send_header("Content-Length", str(len(self.path)))
        self.end_headers()
        self.wfile.write(self.path.encode())


def test_leaves_a_gateway_on_a_slow_host_but_not_at_every_request():
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowHostHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        urls = [f"http://127.0.0.1:{server.server_port}/{name}" for name in "ab"]
        transport = Transport(ClientConfig(urls, "token", None), retry_timeout_seconds=0)

        paths = [transport.fetch_text(Request("/")) for _ in range(3)]
        server.shutdown()

    assert paths[0] != paths[1] == paths[2]


def test_connecting_has_a_short_timeout_even_for_a_long_post():
    """A socket whose accept queue is full drops packets, like a host that is powered off."""
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),
    ):
        config = ClientConfig([f"http://127.0.0.1:{listener.getsockname()[1]}"], "token", None)

        with pytest.raises(fenceline.UnavailableError, match=r"connect timeout=3\b"):
            Transport(config, retry_timeout_seconds=0).post_json("/", {}, timeout_seconds=3600)


def test_wrong_token_is_refused(cluster, tmp_path):
    config = json.loads(cluster.config_file.read_text()) | {"token": "wrong"}
    (tmp_path / "client.json").write_text(json.dumps(config))

    with pytest.raises(fenceline.AccessError, match="UNAUTHENTICATED"):
        fenceline.connect(tmp_path / "client.json")


def test_missing_configuration_names_the_fix(tmp_path):
    with pytest.raises(fenceline.InvalidRequestError, match="cluster up"):
        fenceline.connect(tmp_path / "client.json")


@pytest.mark.skipif(sys.platform != "linux", reason="25 is TCP_NOTSENT_LOWAT on Linux")
def test_limits_unsent_bytes_without_the_socket_constant():
    script = """
import socket
vars(socket).pop("TCP_NOTSENT_LOWAT", None)
from fenceline.config import ClientConfig
from fenceline.connections import create_pool
connection = socket.socket()
for option in create_pool(ClientConfig([], "token", None)).connection_pool_kw["socket_options"]:
    connection.setsockopt(*option)
print(connection.getsockopt(socket.IPPROTO_TCP, 25))
"""

    assert int(subprocess.check_output([sys.executable, "-c", script])) > 0


@pytest.mark.timeout(60)
def test_long_request_leaves_gateways_that_answer_no_ping(monkeypatch):
    monkeypatch.setattr("fenceline.transport._PING", Request("/v1/ping", timeout_seconds=0.2))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        config = ClientConfig([f"http://127.0.0.1:{listener.getsockname()[1]}"] * 2, "token", None)

        with pytest.raises(fenceline.UnavailableError):
            Transport(config, 0).fetch_text(Request("/", timeout_seconds=3_600))


def test_threads_convert_dicts_while_pandas_is_imported():
    script = """
import sys, threading
from fenceline.frames import convert_to_table
threading.Thread(target=__import__, args=["pandas"]).start()
while "pandas" not in sys.modules:
    pass
print(convert_to_table({"price": [1.5]}).num_rows)
"""

    assert int(subprocess.check_output([sys.executable, "-c", script])) == 1


def test_run_status_has_defaults_for_fields_that_an_earlier_gateway_omits():
    names = {field.name for field in fields(RunStatus)} - {"executor", "expire_time", "tags"}
    response = dict.fromkeys(names) | {"run_id": "r1-2a", "added_by_a_later_release": 1}

    status = Run(None, response).status

    assert (status.executor, status.expire_time, status.tags) == (None, None, [])
