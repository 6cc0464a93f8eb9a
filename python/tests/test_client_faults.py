"""The client against a stub gateway: forks, interrupts and truncated responses."""

import json
import multiprocessing
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

import pyarrow as pa
import pytest

import fenceline
from fenceline.config import ClientConfig
from fenceline.connections import _PromptConnection
from fenceline.producer import Producer
from fenceline.transport import Request, Transport

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")


class StubGateway(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), StubHandler)
        self.raw_response: bytes | None = None
        self.batches: list[dict[str, list[object]]] = []
        config = ClientConfig([f"http://127.0.0.1:{self.server_port}"], "token", None)
        self.transport = Transport(config, retry_timeout_seconds=0)


class StubHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: StubGateway

    def do_GET(self) -> None:
        if self.server.raw_response is not None:
            self.wfile.write(self.server.raw_response)
            self.close_connection = True
            return
        fields = {"next_sequence": 1, "fence_token": 1, "row_count": 1, "known_time": "2024-01-01"}
        body = json.dumps(fields | {"client_port": self.client_address[1]}).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if "/batches" in self.path:
            self.server.batches.append(pa.ipc.open_stream(body).read_all().to_pydict())
        self.do_GET()


@pytest.fixture
def gateway() -> Iterator[StubGateway]:
    with StubGateway() as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def run_in_fork(function: Callable[[], None]) -> None:
    process = multiprocessing.get_context("fork").Process(target=function)
    process.start()
    process.join()
    assert process.exitcode == 0


def test_forked_process_opens_its_own_connection(gateway: StubGateway) -> None:
    def get_client_port() -> int:
        return int(gateway.transport.fetch_json(Request("/"))["client_port"])

    def check_child_port() -> None:
        assert get_client_port() != parent_port

    parent_port = get_client_port()
    run_in_fork(check_child_port)
    assert get_client_port() == parent_port


def test_forked_process_cannot_use_inherited_producer(gateway: StubGateway) -> None:
    def check_refusals() -> None:
        for call in (lambda: producer.append_frame({"price": [1]}), producer.flush, producer.close):
            with pytest.raises(fenceline.ConflictError, match="producer_id"):
                call()

    with Producer(gateway.transport, "ticks", "vendor", {}, {}) as producer:
        run_in_fork(check_refusals)


@pytest.mark.parametrize("function_name", ["convert_to_table", "encode_table"])
def test_flush_finishes_interrupted_encoding(gateway: StubGateway, function_name: str) -> None:
    with Producer(gateway.transport, "ticks", "vendor", {}, {}) as producer:
        with (
            mock.patch(f"fenceline.producer.{function_name}", side_effect=KeyboardInterrupt),
            pytest.raises(KeyboardInterrupt),
        ):
            producer.append_frame({"price": [1]})
        producer.flush()
        with pytest.raises(pa.ArrowInvalid):
            producer.append_frame({"price": [1, "text"]})
        producer.append_frame({"price": [2]})

    assert gateway.batches == [{"price": [1]}, {"price": [2]}]


@pytest.mark.parametrize(
    "framing",
    [b"Content-Length: 2\r\n\r\nok", b"Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"],
)
def test_truncated_response_is_an_error(gateway: StubGateway, framing: bytes) -> None:
    response = b"HTTP/1.1 200 OK\r\nVary: Accept\r\n" + framing
    for byte_count in range(response.index(b"ok") + 2):
        gateway.raw_response = response[:byte_count]
        with pytest.raises(fenceline.UnavailableError):
            gateway.transport.fetch_text(Request("/"))

    gateway.raw_response = response
    assert gateway.transport.fetch_text(Request("/")) == "ok"


def test_write_timeout_applies_to_slices_of_the_body() -> None:
    """A socket's timeout covers one whole `sendall`."""
    connection = _PromptConnection("127.0.0.1")
    connection.sock = mock.Mock()
    body = bytes(range(256)) * 4_001

    connection.request("POST", "/", body)

    writes = [call.args[0] for call in connection.sock.sendall.call_args_list]
    assert b"".join(writes).endswith(body)
    assert max(map(len, writes)) <= 64 << 10
