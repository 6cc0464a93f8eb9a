import hashlib
import io
import json
from datetime import UTC, datetime, timedelta

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow.parquet as pq
import pytest
import urllib3
from local_cluster import start_cluster, wait_until

import fenceline

AS_OF = "2025-06-01"
FLOW = """
    flow wide
    input panel
    bar 1d
    param n = 3
    output price = last(panel.price)
    output mean = ts_mean(price, n)
    output never = lag(price, 500)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Has no TLS, which Polars would trust only through a variable of the whole process."""
    with start_cluster(tmp_path_factory.mktemp("urls"), "--gateways=2", "--workers=1") as started:
        yield started


@pytest.fixture(scope="module")
def runs(cluster):
    """900 keys, of which each starts on another day, over 400 days."""
    keys, days = np.nonzero(np.arange(900)[:, None] // 9 <= np.arange(400))
    times = pd.Timestamp("2024-01-01 12:00", tz="UTC") + pd.to_timedelta(days, "D")
    frame = pd.DataFrame({"symbol": [f"é{key}" for key in keys], "event_time": times})
    numbers = (keys * 7_919 + days * 104_729) ** 2 % 1_000_003
    is_null = numbers % 10 == 0
    frame["known_time"] = times
    frame["price"] = np.where(is_null, np.nan, numbers / 997 - 500)
    frame["size"] = pd.Series(numbers**2, dtype="Int64").mask(is_null)
    frame["venue"] = pd.Series(np.array(["X", "", "Ω"])[numbers % 3]).mask(is_null)
    frame["is_open"] = pd.Series(days % 3 == 0, dtype="boolean").mask(is_null)
    client = fenceline.connect(cluster.config_file)
    client.import_frame("panel", frame)
    client.seal_snapshot("panel", frontier=AS_OF)
    return client.run_sweep(FLOW, {"n": [3, 5]}, end="2025-02-04", show_progress=False)


def fetch(url, byte_range=None, method="GET"):
    headers = {"Range": f"bytes={byte_range}"} if byte_range else {}
    return urllib3.request(method, url, headers=headers, retries=False, timeout=60)


def list_gateway_urls(cluster, url):
    gateways = json.loads(cluster.config_file.read_text())["gateways"]
    return [gateway + url[url.index("/v1/") :] for gateway in gateways]


def read_with_all_engines(url, tmp_path):
    content = fetch(url).data
    (file := tmp_path / "copy.parquet").write_bytes(content)
    tables = [pl.DataFrame(pq.read_table(io.BytesIO(content))), pl.scan_parquet(url).collect()]
    # DuckDB reads nanosecond times as microseconds.
    return [*tables, duckdb.read_parquet(str(file)).pl().cast(tables[0].schema)]


def test_result_file_equals_the_download(runs, tmp_path):
    expected = runs[0].to_polars()

    for actual in read_with_all_engines(runs[0].create_parquet_url(), tmp_path):
        assert actual.equals(expected)
    assert 0 < expected["mean"].null_count() < expected["never"].null_count() == len(expected)


def test_dataset_file_has_the_records(client, runs, tmp_path):
    expected = client.read_dataset("panel", AS_OF).to_polars()

    for actual in read_with_all_engines(client.create_dataset_url("panel", AS_OF), tmp_path):
        assert actual.sort("symbol", maintain_order=True).equals(expected)


def test_bytes_are_those_of_encoding_version_1(client, runs):
    """If this fails, earlier URLs would change. Increase ParquetUrls.ENCODING_VERSION."""
    urls = [runs[0].create_parquet_url(), client.create_dataset_url("panel", AS_OF)]

    hashes = [hashlib.sha256(fetch(url).data).hexdigest()[:16] for url in urls]

    assert hashes == ["58a030fb00c596a3", "d4ca194da978ffc1"]


def test_statistics_select_the_right_rows(client, runs):
    start = datetime(2024, 12, 1, tzinfo=UTC)
    records = (pl.col("event_time") > start) & (pl.col("symbol") == "é77") & (pl.col("price") < 0)
    dataset_url = client.create_dataset_url("panel", AS_OF)

    actual = pl.scan_parquet(dataset_url).filter(records).collect()

    assert actual.equals(client.read_dataset("panel", AS_OF).to_polars().filter(records))
    assert len(actual) > 10
    footer = pq.read_metadata(io.BytesIO(fetch(dataset_url).data))
    end_times = [footer.row_group(index).column(1).statistics.max for index in range(9)]
    assert sum(time > start for time in end_times) <= 3


def test_sweep_is_one_table(client, runs):
    start = datetime(2025, 1, 1, tzinfo=UTC)
    table = pl.scan_parquet(client.create_sweep_urls(runs)).filter(pl.col("window_end") > start)

    rows = table.filter(param_n=5).select("run_id", "mean").collect()

    assert rows["run_id"].unique().to_list() == [runs[1].run_id]
    assert rows["mean"].equals(runs[1].select_rows(start=start).to_polars()["mean"])


@pytest.mark.parametrize("kind", ["results", "dataset"])
def test_ranges_from_all_gateways_make_one_file(cluster, runs, kind):
    arguments = [runs[0].run_id] if kind == "results" else ["panel", "--as-of", AS_OF]
    urls = list_gateway_urls(cluster, cluster.run_cli(kind, "url", *arguments).strip())
    content = fetch(urls[0]).data
    bounds = sorted({0, 1, 4, 5, *np.random.default_rng(2).integers(0, len(content), 20)})

    parts = [
        fetch(urls[index % 2], f"{start}-{end - 1}").data
        for index, (start, end) in enumerate(zip(bounds, [*bounds[1:], 10**15], strict=True))
    ]

    assert b"".join(parts) == content
    assert fetch(urls[1], "-8").data == content[-8:]
    assert fetch(urls[1], f"{len(content)}-").status == 416
    headers = fetch(urls[1], method="HEAD").headers
    assert int(headers["Content-Length"]) == len(content)
    assert headers["ETag"] == fetch(urls[0], "0-0").headers["ETag"]


def test_empty_selections_have_their_columns(client, runs):
    result_url = runs[0].create_parquet_url(end="2020-01-01")
    dataset_url = client.create_dataset_url("panel", "2020-01-01")

    assert pl.read_parquet(result_url).shape == (0, 6)
    assert pl.read_parquet(dataset_url).shape == (0, 9)


def create_rows(day, **columns):
    time = f"2024-01-0{day}T12:00:00Z"
    return {"symbol": ["A"], "event_time": [time], "known_time": [time], **columns}


def test_bytes_survive_new_columns_compaction_and_revert(cluster, client):
    client.import_frame("changing", create_rows(1, price=[1]))
    client.seal_snapshot("changing", frontier="2024-01-02")
    flow = "flow changing\ninput changing\nbar 1d\noutput x = last(changing.price)"
    client.run_flow(flow)
    urls = [
        client.create_dataset_url("changing", "2024-01-02"),
        client.get_results("changing@latest").create_parquet_url(),
    ]
    expected = [fetch(url).data for url in urls]

    client.import_frame(
        "changing", create_rows(2, added=["a"], price=[2.5]), types={"price": "float64"}
    )
    client.seal_snapshot("changing", frontier="2024-01-03")
    client.run_flow(flow)
    cluster.run_cli("dataset", "compact", "changing")
    client.revert_dataset("changing", "empty")

    for url, content in zip(urls, expected, strict=True):
        assert [fetch(each).data for each in list_gateway_urls(cluster, url)] == [content] * 2
    assert pl.read_parquet(expected[0])["price"].to_list() == [1]
    assert pl.read_parquet(expected[1])["x"].to_list() == [1]


def test_alias_file_has_each_windows_version(client, runs):
    client.set_alias("wide@1", "production", start="2024-01-01")
    client.set_alias("wide@2", "production", start="2024-07-01")
    results = client.get_results("wide@production")

    actual = pl.read_parquet(results.create_parquet_url(start="2024-06-20", end="2024-07-10"))

    assert actual.equals(results.select_rows(start="2024-06-20", end="2024-07-10").to_polars())
    for run in runs:
        assert not actual.equals(run.select_rows(start="2024-06-20", end="2024-07-10").to_polars())
    with pytest.raises(fenceline.InvalidRequestError, match="include_params needs a run id"):
        results.create_parquet_url(include_params=True)


def test_damaged_cache_file_is_written_again(cluster, client, runs):
    url = client.create_dataset_url("panel", AS_OF, keys=["é1"])
    expected = fetch(url).data
    for file in cluster.directory.glob("**/parquet-cache/*"):
        file.write_bytes(bytes(file.stat().st_size))

    assert fetch(url).status == 503
    assert fetch(url).data == expected


def test_url_has_the_access_of_its_creator(cluster, client, tmp_path):
    client.import_frame("secret", create_rows(1, price=[1.0]))
    client.seal_snapshot("secret", frontier="2024-01-02")
    run = client.run_flow("flow secret\ninput secret\nbar 1d\noutput x = last(secret.price)")
    cluster.run_cli("user", "add", "rita", "--role", "reader", "--output", tmp_path / "rita.json")
    rita = fenceline.connect(tmp_path / "rita.json")
    urls = [
        rita.create_dataset_url("secret", "2024-01-02"),
        rita.get_run(run.run_id).create_parquet_url(),
    ]
    assert [fetch(url).status for url in urls] == [200, 200]

    client.change_access("secret", private=True)
    assert [fetch(url).status for url in urls] == [403, 403]
    with pytest.raises(fenceline.AccessError):
        rita.create_dataset_url("secret", "2024-01-02")

    client.change_access("secret", readers="rita")
    assert [fetch(url).status for url in urls] == [200, 200]

    cluster.run_cli("user", "token", "rita", "--output", tmp_path / "new.json")
    wait_until(lambda: [fetch(url).status for url in urls] == [401, 401])


def test_credential_fits_only_its_selection_until_it_expires(runs):
    first, second = (run.create_parquet_url().split("/") for run in runs)
    user, expiry, signature = first[-3].split("~")
    extended = f"{user}~{int(expiry) + 1}~{signature}"

    assert fetch("/".join([*first[:-2], *second[-2:]])).status == 401
    assert fetch("/".join([*first[:-3], extended, *first[-2:]])).status == 401
    assert fetch("/".join(first).replace("/results/", "/records/")).status == 401
    url = runs[0].create_parquet_url(valid_for=timedelta(seconds=1))
    wait_until(lambda: b"expired at" in fetch(url, "0-0").data)
