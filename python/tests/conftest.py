import pandas as pd
import pytest
from console_browser import sign_in, start_browser
from local_cluster import start_cluster

import fenceline


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with start_cluster(
        tmp_path_factory.mktemp("cluster"), "--gateways=2", "--workers=2", uses_tls=True
    ) as started:
        yield started


@pytest.fixture
def client(cluster):
    return fenceline.connect(cluster.config_file)


@pytest.fixture(scope="module")
def browser():
    with start_browser() as driver:
        yield driver


@pytest.fixture
def open_page(cluster, browser):
    return sign_in(browser, cluster.run_cli("console").strip())


@pytest.fixture(scope="session")
def price_frame():
    """A's price of January 1 is revised from 10 to 11 on January 3."""
    frame = pd.DataFrame(
        [
            ("A", "2024-01-01 12:00", "2024-01-01 12:00", 1, 10.0),
            ("NA", "2024-01-01 12:00", "2024-01-01 12:00", 2, 100.0),
            ("A", "2024-01-02 12:00", "2024-01-02 12:00", 3, 20.0),
            ("A", "2024-01-01 12:00", "2024-01-03 12:00", 1, 11.0),
        ],
        columns=["symbol", "event_time", "known_time", "record_id", "price"],
    )
    return frame.astype({"event_time": "datetime64[us, UTC]", "known_time": "datetime64[ns, UTC]"})


@pytest.fixture(scope="session")
def snapshot(cluster, price_frame):
    client = fenceline.connect(cluster.config_file)
    client.import_frame("prices", price_frame)
    return client.seal_snapshot("prices", frontier="2024-01-04")


@pytest.fixture(scope="session")
def flow():
    return """
        flow total
        input prices
        bar 1d
        param n = 3
        output total = ts_sum(last(prices.price), n, min_count = 1)
    """


@pytest.fixture
def run(client, flow, snapshot):
    return client.run_flow(flow, snapshot=snapshot, end="2024-01-04")
