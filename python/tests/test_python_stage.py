import shutil
import threading
from datetime import UTC, datetime

import numpy as np
import pandas as pd
import pytest
from local_cluster import ROOT

import fenceline

pytestmark = pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")

KEYS = ["A", "B", "C", "D"]


def create_flow(dataset, bar):
    return f"""
        flow {dataset}
        input {dataset}
        plugin pca
        bar {bar}
        output ret = first_release(last({dataset}.ret))
        output residual = pca_residual(ret, 4, k = 1)
    """


def assert_residuals_match(rows):
    """Derive each window's residuals from the published returns, by an eigendecomposition."""
    table = rows.pivot(index="window_end", columns="key")
    checked_count = 0
    for end in range(4, len(table) + 1):
        returns = table["ret"].iloc[end - 4 : end]
        if returns.notna().all(axis=None):
            component = np.linalg.eigh(returns.cov()).eigenvectors[:, -1]
            last = (returns - returns.mean()).iloc[-1].to_numpy()
            expected = last - last @ component * component
            assert table["residual"].iloc[end - 1].tolist() == pytest.approx(expected, abs=1e-9)
            checked_count += 1
    assert checked_count >= 2


@pytest.fixture(scope="module", autouse=True)
def pca_plugin(cluster):
    return fenceline.connect(cluster.config_file).add_plugin(
        "pca", ROOT / "examples/operators/pca.py"
    )


def test_backtest_agrees_with_numpy_and_with_a_replay(client, pca_plugin):
    times = pd.date_range("2024-01-01 12:00", periods=12, tz="UTC").repeat(len(KEYS))
    returns = np.random.default_rng(1).normal(size=len(times))
    client.import_frame(
        "pca_daily", {"symbol": KEYS * 12, "event_time": times, "known_time": times, "ret": returns}
    )
    snapshot = client.seal_snapshot("pca_daily", frontier="2024-01-13")

    run = client.run_flow(create_flow("pca_daily", "1d"), snapshot=snapshot)
    replay = client.run_flow(
        create_flow("pca_daily", "1d"), snapshot=snapshot, mode="replay", recompute=True
    )

    assert pca_plugin["operators"] == ["pca_beta(ret, n, k)", "pca_residual(ret, n, k)"]
    assert_residuals_match(run.to_pandas())
    assert replay.get_hashes() == run.get_hashes()


def test_a_slow_call_does_not_stall_its_task(cluster, client, tmp_path):
    source = tmp_path / "slow.py"
    source.write_text(
        "# operator: slow\n# arguments: x\n# outputs: value\nimport time\n"
        "def slow(table):\n"
        "    time.sleep(12)  # The scheduler revokes a task after 10 s without progress.\n"
        "    return {'key': table['key'], 'value': table['x'].to_numpy()}\n"
    )
    client.add_plugin("slow", source)
    times = [pd.Timestamp("2024-01-01 12:00", tz="UTC")]
    client.import_frame(
        "slow_daily", {"symbol": ["A"], "event_time": times, "known_time": times, "ret": [1.5]}
    )
    snapshot = client.seal_snapshot("slow_daily", frontier="2024-01-02")

    run = client.run_flow(
        "plugin slow\ninput slow_daily\nbar 1d\noutput x = slow_value(last(slow_daily.ret), 1)",
        snapshot=snapshot,
    )

    assert run.to_pandas()["x"].tolist() == [1.5]
    attempts = cluster.run_cli("runs", "attempts", run.run_id)
    assert "completed" in attempts
    assert "revoked" not in attempts


def test_stream_survives_the_loss_of_each_worker(cluster, client):
    generator = np.random.default_rng(2)
    is_stopped = threading.Event()

    def append_returns():
        times = [datetime.now(UTC)] * len(KEYS)
        returns = generator.normal(size=len(KEYS))
        producer.append_frame({"symbol": KEYS, "event_time": times, "ret": returns})

    def feed_returns():
        while not is_stopped.wait(0.1):
            append_returns()

    with client.open_producer("pca_feed", "test", repeats="records") as producer:
        append_returns()
        feeder = threading.Thread(target=feed_returns)
        feeder.start()
        try:
            stream = client.start_live(create_flow("pca_feed", "1s"))
            windows = client.subscribe_results("pca_feed@1")
            next(windows)
            for node_id in ("worker-1", "worker-2"):
                with cluster.kill_node(node_id):
                    kill_time = datetime.now(UTC)
                    next(
                        each
                        for each in windows
                        if (each.window_end - kill_time).total_seconds() > 2
                    )
            stream.stop()
        finally:
            is_stopped.set()
            feeder.join()

    assert_residuals_match(stream.wait().to_pandas())
    stream.verify_results()


def test_exception_fails_the_run_with_its_line(client, snapshot, tmp_path):
    file = tmp_path / "faulty.py"
    file.write_text("# operator: f\n# arguments: x\n# outputs: y\ndef f(table):\n    1 / 0\n")
    client.add_plugin("faulty", file)
    flow = "input prices\nplugin faulty\nbar 1d\noutput y = f_y(last(prices.price), 2)"

    with pytest.raises(fenceline.RunFailedError, match="f raised ZeroDivisionError at line 5"):
        client.run_flow(flow, snapshot=snapshot)
