"""The client against a stub gateway: forks, interrupts and truncated responses."""

import ctypes
import itertools
import json
import multiprocessing
import pickle
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import FrameType
from unittest import mock

import pandas as pd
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


def call_with_interrupt(function: Callable[[], object], event_index: int) -> bool:
    """Interrupt at one of the points where Python handles signals: a call's start or return.

    The start of `append_frame` itself precedes its first instruction, so it is no such point.
    """
    event_indexes = itertools.count()

    def raise_interrupt(frame: FrameType, event: str, _: object) -> None:
        is_start = event == "call" and frame.f_code.co_name in ("append_frame", "<lambda>")
        if event in ("call", "c_return") and not is_start and next(event_indexes) == event_index:
            raise KeyboardInterrupt

    try:
        sys.setprofile(raise_interrupt)
        function()
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)
    return False


def test_flush_finishes_an_append_that_is_interrupted_early(gateway: StubGateway) -> None:
    with Producer(gateway.transport, "ticks", "vendor", {}, {}) as producer:
        for index in range(10):
            assert call_with_interrupt(lambda: producer.append_frame({"price": [1]}), index)
            producer.flush()
            assert len(gateway.batches) == index + 1


def test_interrupt_leaves_the_connection_pool_unlocked(gateway: StubGateway) -> None:
    pool = gateway.transport._get_pool().connection_from_host("127.0.0.1", gateway.server_port)
    for index in itertools.count():
        if not call_with_interrupt(lambda: pool._put_conn(pool._get_conn()), index):
            break
        thread = threading.Thread(target=pool._get_conn, daemon=True)
        thread.start()
        thread.join(20)
        assert not thread.is_alive()
    assert index > 0


def test_producer_works_after_an_argument_that_is_no_frame(gateway: StubGateway) -> None:
    frame = pd.DataFrame({"price": [1]})
    with Producer(gateway.transport, "ticks", "vendor", {}, {}) as producer:
        with pytest.raises(TypeError):
            producer.append_frame(frame.groupby("price"))
        producer.append_frame(frame)

    assert gateway.batches == [{"price": [1]}]


def test_batches_omit_unused_categories(gateway: StubGateway) -> None:
    headlines = [f"{index:0100}" for index in range(1_000)]
    frame = pd.DataFrame({"headline": pd.Categorical(headlines)})
    with (
        mock.patch("fenceline.producer._MAX_BATCH_BYTE_COUNT", 80_000),
        Producer(gateway.transport, "news", "vendor", {}, {}) as producer,
    ):
        with pytest.raises(fenceline.InvalidRequestError, match="LIMIT_EXCEEDED"):
            producer.append_frame({"headline": ["short", "x" * 80_000]})
        producer.append_frame(frame)

    assert gateway.batches == [{"headline": headlines[:500]}, {"headline": headlines[500:]}]


def test_retry_timeout_starts_at_the_first_failure() -> None:
    transport = Transport(ClientConfig(["http://127.0.0.1"], "token", None), 30)
    transport._has_connected = True
    failure_times: list[float] = []

    def fail_call(*_: object) -> None:
        clock.monotonic.return_value += 10 if failure_times else 100
        failure_times.append(clock.monotonic())
        raise fenceline.UnavailableError("UNAVAILABLE", "The connection broke")

    with (
        mock.patch("fenceline.transport.time") as clock,
        mock.patch.object(transport, "_call_gateway", fail_call),
    ):
        clock.monotonic.return_value = 0
        with pytest.raises(fenceline.UnavailableError):
            transport.fetch_text(Request("/"))

    assert failure_times == [100, 110, 120, 130]


def drop_packets(connection: socket.socket) -> None:
    """Attach the socket filter `ret #0` with SO_ATTACH_FILTER."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", 1, ctypes.addressof(program)))


@pytest.mark.skipif(sys.platform != "linux", reason="needs Linux's socket filters")
@pytest.mark.parametrize("stall_seconds", [0, 2])
def test_upload_ends_only_when_packets_are_dropped(stall_seconds: int) -> None:
    """During `stall_seconds` the peer is alive, but its receive buffer is full."""
    is_dropping = threading.Event()
    connections: list[socket.socket] = []

    def accept_upload() -> None:
        connections.append(listener.accept()[0])
        time.sleep(stall_seconds)
        is_dropping.set()
        drop_packets(connections[0])

    def create_body() -> Iterator[bytes]:
        if not stall_seconds:
            is_dropping.wait()
        yield from itertools.repeat(bytes(1 << 20))

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        mock.patch("fenceline.connections._SILENCE_TIMEOUT_MILLIS", 500),
    ):
        threading.Thread(target=accept_upload, daemon=True).start()
        config = ClientConfig([f"http://127.0.0.1:{listener.getsockname()[1]}"], "token", None)
        with pytest.raises(fenceline.UnavailableError) as error:
            Transport(config, 0).fetch_text(Request("/", {}, create_body))
        connections[0].close()

    assert is_dropping.is_set()
    assert "timed out" not in str(error.value)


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


def test_transport_can_be_sent_to_another_process(gateway: StubGateway) -> None:
    port = gateway.transport.fetch_json(Request("/"))["client_port"]

    copy = pickle.loads(pickle.dumps(gateway.transport))

    assert copy.fetch_json(Request("/"))["client_port"] != port
