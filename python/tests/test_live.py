from datetime import UTC, datetime, timedelta
from itertools import pairwise

import pytest
from local_cluster import wait_until

import fenceline

FLOW = """
    flow row_count
    input feed
    bar 1s
    output row_count = ts_sum(count(feed.price), 3600, min_count = 1)
"""


def create_rows(row_count):
    return {
        "symbol": ["A"] * row_count,
        "event_time": [datetime.now(UTC)] * row_count,
        "record_id": range(row_count),
        "price": [1.0] * row_count,
    }


def test_producer_and_subscription_survive_the_loss_of_each_gateway(cluster, client):
    windows = []
    with client.open_producer("feed", "test") as producer:
        producer.append_frame(create_rows(1))
        stream = client.start_live(FLOW)
        subscription = client.subscribe_results("row_count@1")
        for expected_count, node_id in [(11, "gateway-1"), (21, "gateway-2")]:
            with cluster.kill_node(node_id):
                producer.append_frame(create_rows(10))
                while not windows or windows[-1].as_of <= producer.last_known_time:
                    windows.append(next(subscription))
                assert windows[-1].to_pandas()["row_count"].tolist() == [expected_count]
    stream.stop()
    windows.extend(subscription)

    assert (stream.wait().status.state, stream.status.stopped_by) == ("succeeded", "admin")
    assert f"stopped by admin at {stream.status.stop_time}" in repr(stream)

    assert {right.window_end - left.window_end for left, right in pairwise(windows)} == {
        timedelta(seconds=1)
    }
    assert [window.content_hash for window in windows] == list(stream.get_hashes().values())
    assert client.read_history("feed", "A").to_arrow().num_rows == 21


def test_latest_view_skips_an_old_backtest_and_survives_the_loss_of_each_gateway(cluster, client):
    flow = """
        flow viewed
        input viewed
        bar 1s
        let n = ts_sum(count(viewed.price), 3600, min_count = 1)
        output twice = 2 * n
        output n = n
    """
    old_time = datetime(2024, 1, 2, tzinfo=UTC)
    old_rows = create_rows(1) | {"event_time": [old_time], "known_time": [old_time]}
    client.import_frame("viewed", old_rows)
    client.run_flow(flow, snapshot=client.seal_snapshot("viewed"))
    results = client.get_results("viewed@1")
    assert results.select_rows(columns=["n"], latest_window_count=1).to_arrow().to_pylist() == [
        {"window_end": old_time, "as_of": old_time, "key": "A", "n": 1}
    ]

    with client.open_producer("viewed", "test") as producer:
        stream = client.start_live(flow)
        with results.open_latest_view(columns=["n"]) as view:
            for expected_count, node_id in [(10, "gateway-1"), (20, "gateway-2")]:
                with cluster.kill_node(node_id):
                    producer.append_frame(create_rows(10))
                    expected = {"n": [expected_count]}
                    wait_until(lambda e=expected: (w := view.read_latest()) and w.values == e)
            assert timedelta(0) < view.read_latest().age < timedelta(minutes=5)
    stream.stop()

    with pytest.raises(fenceline.ConflictError, match="closed"):
        view.read_latest()


def test_producer_splits_large_frames_and_continues_after_a_refused_one(client):
    with client.open_producer("large_feed", "test") as producer:
        with pytest.raises(fenceline.InvalidRequestError, match="event_time"):
            producer.append_frame({"symbol": ["A"], "price": [1.0]})
        producer.append_frame(create_rows(300_000))

    assert client.read_history("large_feed", "A").to_arrow().num_rows == 300_000


def test_rows_without_record_ids_need_repeats(client):
    rows = create_rows(2)
    del rows["record_id"]
    with (
        client.open_producer("unnumbered_feed", "test") as producer,
        pytest.raises(fenceline.InvalidRequestError, match="--repeats"),
    ):
        producer.append_frame(rows)
    with client.open_producer("unnumbered_feed", "test", repeats="records") as producer:
        producer.append_frame(rows)
        producer.append_frame(rows)

    record_ids = client.read_history("unnumbered_feed", "A").to_arrow()["record_id"]
    assert record_ids.to_pylist() == [900_001_100_000_000 + index for index in range(4)]


def test_new_producer_fences_the_old_one(client):
    with (
        client.open_producer("fenced_feed", "test") as old_producer,
        client.open_producer("fenced_feed", "test") as new_producer,
    ):
        with pytest.raises(fenceline.ConflictError, match="STALE_FENCE_TOKEN"):
            old_producer.append_frame(create_rows(5))
        new_producer.append_frame(create_rows(2))

    assert client.read_history("fenced_feed", "A").to_arrow().num_rows == 2
