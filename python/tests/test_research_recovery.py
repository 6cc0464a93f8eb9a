"""Lookups, groups, the optimizer, ONNX, Python stages and tags under faults and access rules."""

import json
import os
import shutil
import signal

import numpy as np
import pandas as pd
import pytest
from local_cluster import ROOT, LocalCluster, start_cluster, wait_until

import fenceline

pytestmark = pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")

MODELS = ROOT / "flow/src/test/resources/models"
KEYS = [f"{group}:{number}" for group in "ABC" for number in range(4)]
FLOW = """
    flow research
    input returns
    input network
    plugin pca
    bar 1d
    start 2024-01-01
    let group = key_part(1)
    let ret = first_release(last(returns.ret))
    let peer = at_key(ret, last(returns.peer))
    let score = predict(network, [ret, peer, pca_residual(ret, 4, k = 1)])
    let held = if(is_null(cs_zscore(score) + peer + ret), 0, prior(target))
    state target = cs_optimize(cs_zscore(score), [peer], [0.1], 1 + abs(ret), budget = 0,
                               previous = held, cost = 0.05)
    key group
    output mean_peer = cs_mean(peer, by = group)
    output weight = cs_sum(target, by = group)
"""


def create_returns(seed, known_delay):
    times = pd.date_range("2024-01-01 12:00", periods=12, tz="UTC").repeat(len(KEYS))
    generator = np.random.default_rng(seed)
    return pd.DataFrame(
        {
            "symbol": KEYS * 12,
            "event_time": times,
            "known_time": times + pd.Timedelta(known_delay),
            "record_id": range(len(times)),
            "ret": generator.normal(size=len(times)),
            "peer": generator.choice(KEYS, len(times)),
        }
    )


def assert_private(cluster, config_file, run):
    cluster.run_cli("user", "token", "other", "--output", config_file)
    other = fenceline.connect(config_file)
    with pytest.raises(fenceline.AccessError):
        other.run_flow(FLOW)
    with pytest.raises(fenceline.AccessError):
        other.get_run(run.run_id).to_arrow()
    with pytest.raises(fenceline.AccessError):
        other.get_training_set(run.run_id, "mean_peer", 1, "2024-01-13")


def test_results_survive_a_worker_kill_a_revert_and_a_restore(tmp_path):
    returns = create_returns(1, "1h")
    with start_cluster(tmp_path / "original", "--workers=2", "--worker-heap=950") as cluster:
        client = fenceline.connect(cluster.config_file)
        client.add_plugin("pca", ROOT / "examples/operators/pca.py")
        for name in ("network", "baseline"):
            client.add_model(name, MODELS / "linear.onnx", known_time="2023-12-31")
        client.import_frame("returns", returns)
        snapshot = client.seal_snapshot(frontier="2024-01-08")
        first = client.run_flow(FLOW, snapshot=snapshot, tags="study=1")

        client.add_model("network", MODELS / "relu.onnx", known_time="2024-01-09")
        client.import_frame("returns", create_returns(2, "2h").tail(4 * len(KEYS)))
        client.seal_snapshot(frontier="2024-01-13")
        revised = client.run_flow(FLOW).to_pandas()
        client.revert_dataset("network", snapshot)
        client.revert_dataset("returns", snapshot)
        client.seal_snapshot(frontier="2024-01-13")

        pids = [cluster.get_pid(node_id) for node_id in ("worker-1", "worker-2")]
        # At this speed, the 12 windows take 6 s.
        replay = client.run_flow(FLOW, mode="replay", speed=2 * 86_400, recompute=True, wait=False)
        next(client.subscribe_results(replay.run_id))
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        cluster.start_nodes()
        expected_hashes = replay.wait().get_hashes()
        reverted = client.run_flow(FLOW, tags="study=2")
        rows, expected_version = reverted.to_pandas(), reverted.get_version()

        assert reverted.get_hashes() == expected_hashes
        assert first.get_hashes().items() < expected_hashes.items()
        baseline = client.run_flow(FLOW.replace("input network", "input baseline as network"))
        pd.testing.assert_frame_equal(baseline.to_pandas(), rows)
        assert rows["weight"].count() >= 3 * 8
        assert not rows["weight"].equals(revised["weight"])
        assert rows.groupby("window_end")["weight"].sum().abs().max() < 1e-9
        pairs = returns.merge(
            returns, left_on=["event_time", "peer"], right_on=["event_time", "symbol"]
        )
        means = pairs.groupby(["event_time", pairs["symbol_x"].str[0]])["ret_y"].mean()
        assert rows["mean_peer"].tolist() == pytest.approx(means.tolist())

        client.change_access("network", private=True)
        cluster.run_cli("user", "add", "other", "--role=analyst")
        assert_private(cluster, tmp_path / "other.json", reverted)
        cluster.run_cli("cluster", "backup", tmp_path / "backup", "--dir", cluster.directory)

    restored = LocalCluster(tmp_path / "restored", cluster.executable)
    try:
        restored.run_cli("cluster", "restore", tmp_path / "backup", "--dir", restored.directory)
        client = fenceline.connect(restored.config_file)

        (listed,) = client.list_runs(tags="study=2")
        assert (listed.run_id, listed.get_version()) == (reverted.run_id, expected_version)
        pd.testing.assert_frame_equal(listed.to_pandas(), rows)
        client.seal_snapshot(frontier="2024-01-13")
        assert client.run_flow(FLOW, recompute=True).get_hashes() == expected_hashes
        client.get_run(first.run_id).verify_results()
        assert_private(restored, tmp_path / "restored.json", reverted)
    finally:
        restored.run_cli("cluster", "down", "--dir", restored.directory)


LIVE_FLOW = (
    FLOW.replace("bar 1d", "bar 500ms")
    .replace("first_release(last(returns.ret))", "first_release(latest(returns.ret, 1h))")
    .replace("last(returns.peer)", "latest(returns.peer, 1h)")
)


def append_rows(producer, generator, first_id, key_count):
    """Each call changes the returns and the peers of the first keys."""
    keys = KEYS[:key_count]
    producer.append_frame(
        pd.DataFrame(
            {
                "symbol": keys,
                "event_time": pd.Timestamp.now(tz="UTC"),
                "record_id": range(first_id, first_id + len(keys)),
                "ret": generator.normal(size=len(keys)),
                "peer": generator.choice(KEYS, len(keys)),
            }
        )
    )


def count_peer_checks(cluster):
    nodes = json.loads(cluster.run_cli("cluster", "status", "--json"))["nodes"]
    return sum(node["metrics"].get("python_peer_check_count", 0) for node in nodes)


def test_a_stream_survives_worker_faults_and_equals_its_recomputation(tmp_path):
    generator = np.random.default_rng(3)
    with start_cluster(tmp_path / "live", "--workers=2", "--worker-heap=950") as cluster:
        client = fenceline.connect(cluster.config_file)
        client.add_plugin("pca", ROOT / "examples/operators/pca.py")
        client.add_model("network", MODELS / "relu.onnx", known_time="2023-12-31")
        windows = []
        with client.open_producer("returns", "test") as producer:
            append_rows(producer, generator, 0, 6)
            start = pd.Timestamp.now(tz="UTC").floor("1s")
            flow = LIVE_FLOW.replace("2024-01-01", start.strftime("%Y-%m-%dT%H:%M:%SZ"))
            stream = client.start_live(flow)
            subscription = client.subscribe_results(stream.run_id)

            def publish_new_rows(key_count):
                for _ in range(3):
                    append_rows(producer, generator, 100 * (1 + len(windows)), key_count)
                    while not windows or windows[-1].as_of <= producer.last_known_time:
                        windows.append(next(subscription))

            publish_new_rows(6)
            wait_until(lambda: count_peer_checks(cluster) > 0)
            with cluster.kill_node("worker-1"):
                publish_new_rows(9)
            paused_pid = cluster.get_pid("worker-2")
            os.kill(paused_pid, signal.SIGSTOP)
            try:
                publish_new_rows(12)
            finally:
                os.kill(paused_pid, signal.SIGCONT)
            publish_new_rows(12)
        stream.stop()
        windows.extend(subscription)

        rows = stream.wait().to_pandas()
        assert len(windows) == len(stream.get_hashes())
        assert set(rows["key"]) == {"A", "B", "C"}
        assert rows["weight"].nunique() > 3
        assert rows.groupby("window_end")["weight"].sum().abs().max() < 1e-9
        client.get_run(stream.run_id).verify_results()


def test_lists_the_keys_of_a_group_that_a_state_of_an_input_flow_decides(client):
    returns = create_returns(1, "1h")
    client.import_frame("signed", returns)
    client.seal_snapshot("signed", frontier="2024-01-13")
    upstream = client.run_flow("flow signed\ninput signed\nbar 1d\noutput ret = last(signed.ret)")
    flow = """input "signed@1" as upstream
        bar 1d
        start 2024-01-01
        state total = coalesce(prior(total), 0) + coalesce(last(upstream.ret), 0)
        let side = if(total > 0, 1, 0)
        key side
        output net = cs_sum(total, by = side)"""
    # The first run leaves a checkpoint, from which the later windows are explained.
    client.run_flow(flow, end="2024-01-06")
    run = client.run_flow(flow)
    totals = upstream.to_pandas().pivot(index="window_end", columns="key", values="ret").cumsum()

    rows = run.to_pandas().query("key == '1'")
    assert len(rows) > 8
    for window_end in rows["window_end"]:
        total = totals.ffill().asof(window_end)
        assert run.explain_value(window_end, "1")["group_keys"] == list(total.index[total > 0])


def test_explains_a_group_by_the_records_of_its_keys(client):
    client.import_frame("grouped", create_returns(1, "1h"))
    client.seal_snapshot("grouped", frontier="2024-01-13")
    run = client.run_flow(
        "input grouped\nbar 1d\nlet group = last(grouped.peer)\nkey group\n"
        "output total = cs_sum(last(grouped.ret), by = group)\n"
    )
    row = run.to_pandas().iloc[-1]

    explanation = run.explain_value(row["window_end"], row["key"])

    day = create_returns(1, "1h").tail(len(KEYS))
    assert explanation["group_keys"] == day["symbol"][day["peer"] == row["key"]].tolist()
    assert [usage["key"] for usage in explanation["inputs"]] == explanation["group_keys"]
    returns = [usage["visible_versions"][-1]["values"]["ret"] for usage in explanation["inputs"]]
    assert sum(returns) == pytest.approx(row["total"])
