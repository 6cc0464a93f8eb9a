import pandas as pd
import pytest

import fenceline

FLOW = """input raw
input {ratios} as s
bar 1d
let x = last(raw.{column}) {operator} adjustment_factor(s.ratio)
output growth = x / lag(x, 1)
"""


@pytest.fixture(scope="module")
def split_client(cluster):
    """Three keys split on day 4. `single` has one of the splits, and `inverse` stores 0.5."""
    client = fenceline.connect(cluster.config_file)
    times = pd.date_range("2024-01-02", periods=6, tz="UTC")
    prices, counts = [100.0] * 3 + [50.0] * 3, [10.0] * 3 + [20.0] * 3
    columns = {"close": prices, "p": prices, "volume": counts, "v": counts, "size": [7.0] * 6}
    columns["open"] = counts  # A price in a reverse split, whose ratio `doubled` inverts.
    rows = [pd.DataFrame({"symbol": key, "event_time": times, **columns}) for key in "ABC"]
    client.import_frame("raw", pd.concat(rows), known_delay="0s")
    for name, keys, ratio in (
        ("doubled", "ABC", 2.0),
        ("single", "A", 2.0),
        ("inverse", "ABC", 0.5),
    ):
        splits = pd.DataFrame({"symbol": list(keys), "event_time": times[3], "ratio": ratio})
        client.import_frame(name, splits, known_delay="0s", sparse=True)
    client.seal_snapshot("raw", "doubled", "single", "inverse")
    return client


@pytest.mark.parametrize(
    ("column", "ratios", "wrong_operator", "right_operator"),
    [
        ("p", "doubled", "*", "/"),
        ("v", "doubled", "/", "*"),
        ("volume", "single", "/", "*"),
        ("close", "inverse", "/", "*"),
        ("open", "doubled", "/", "*"),
    ],
)
def test_refuses_an_adjustment_that_enlarges_the_jumps(
    split_client, column, ratios, wrong_operator, right_operator
):
    with pytest.raises(fenceline.CompileError, match=rf"\{right_operator} adjustment_factor"):
        split_client.run_flow(FLOW.format(column=column, ratios=ratios, operator=wrong_operator))

    run = split_client.run_flow(FLOW.format(column=column, ratios=ratios, operator=right_operator))
    assert set(run.to_pandas().query("key == 'A'")["growth"]) == {1.0}
    assert not run.status.notes


@pytest.mark.parametrize(
    ("column", "ratios", "expected"), [("v", "single", "1 sampled"), ("size", "doubled", "name")]
)
def test_notes_an_adjustment_that_only_weak_evidence_contradicts(
    split_client, column, ratios, expected
):
    run = split_client.run_flow(FLOW.format(column=column, ratios=ratios, operator="/"))

    assert expected in run.status.notes[0]


def test_accepts_an_intraday_volume_that_peaks_before_the_close(client):
    times = pd.date_range("2024-01-01T00:10Z", periods=3 * 144, freq="10min")
    profile = [1.0] * 134 + [8.0] * 10
    volumes = [factor * volume for factor in (1, 2, 2) for volume in profile]
    rows = [pd.DataFrame({"symbol": key, "event_time": times, "vol": volumes}) for key in "ABC"]
    client.import_frame("intraday", pd.concat(rows), known_delay="0s")
    splits = pd.DataFrame({"symbol": list("ABC"), "event_time": times[144], "ratio": 2.0})
    client.import_frame("overnight", splits, known_delay="0s", sparse=True)
    client.seal_snapshot("intraday", "overnight")
    flow = """input intraday
input overnight
bar 10m
let x = sum(intraday.vol) {} adjustment_factor(overnight.ratio)
output growth = x / lag(x, 144)
"""

    assert set(client.run_flow(flow.format("*")).to_pandas()["growth"]) == {1.0}
    with pytest.raises(fenceline.CompileError, match="enlarges"):
        client.run_flow(flow.format("/"))
