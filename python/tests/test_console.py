"""Drives the web console in a real browser."""

import os
import signal
from datetime import UTC, datetime

import pandas as pd
import pytest
from console_browser import enter_text, get_texts, list_instruments, wait_for_text
from local_cluster import wait_until
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

RESULTS = "[aria-label=Results] .note"


def test_charts_an_instrument_and_loads_nothing_from_outside(browser, open_page, run):
    open_page(f"runs/{run.run_id}")
    wait_for_text(browser, RESULTS, "2024-01-04T00:00:00Z: 31")

    enter_text(browser, "key", "NA")

    wait_for_text(browser, RESULTS, "2024-01-04T00:00:00Z: 100")
    wait_for_text(browser, "dd", "3 / 3")
    wait_for_text(browser, "[aria-label='Critical path'] td", "submission")
    assert list_instruments(browser) == ["A", "NA"]
    urls = browser.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => entry.name)"
    )
    assert urls and all(url.startswith(browser.current_url.partition("#")[0]) for url in urls)


def test_shows_revisions_with_markup_as_text(browser, open_page, client, price_frame):
    markup = "<img src=x>"
    client.import_frame("notes", price_frame.assign(note=markup))
    open_page("datasets/notes")

    enter_text(browser, "key", "A")

    wait_for_text(browser, "svg [data-state=revision]", f"price=11 note={markup}")
    assert get_texts(browser, "main img") == []


def create_versions(event_times, known_times, **columns):
    return pd.DataFrame(
        {"symbol": "A", "event_time": event_times, "known_time": known_times, **columns}
    )


def test_counts_the_latest_windows_of_a_calendar_flow(browser, open_page, client):
    times = pd.to_datetime(["2024-01-02 14:00"], utc=True)
    client.import_frame("levels", create_versions(times, times, level=1.0))
    run = client.run_flow(
        "flow levels\ninput levels\ncalendar XNYS\nbar 30m\noutput x = latest(levels.level, 90d)",
        snapshot=client.seal_snapshot("levels", frontier="2024-03-02"),
        start="2024-01-02",
        end="2024-03-01",
    )

    open_page(f"runs/{run.run_id}")

    wait_for_text(browser, RESULTS, "2024-02-29T21:00:00Z: 1")
    assert "x of A in 300 windows" in get_texts(browser, RESULTS)[0]


def test_chart_has_no_value_in_windows_without_a_row(browser, open_page, client):
    times = pd.date_range("2024-01-01", periods=5, tz="UTC")[[0, 1, 4]]
    client.import_frame("halted", create_versions(times, times, level=[1.0, 2.0, 5.0]))
    run = client.run_flow(
        "flow halted\ninput halted\nbar 1d\noutput x = last(halted.level)",
        snapshot=client.seal_snapshot("halted"),
    )

    open_page(f"runs/{run.run_id}")

    wait_for_text(browser, RESULTS, "2024-01-05T00:00:00Z: 5")
    _, values = browser.find_element(By.TAG_NAME, "line-chart").get_property("data")
    assert values == [1, 2, None, None, 5]


def test_charts_any_range_with_distinct_labels(browser, open_page, client):
    times = pd.date_range("2024-01-01 00:01", periods=2_000, freq="min", tz="UTC")
    levels = [5_000_100 + index / 8 for index in range(len(times))]
    client.import_frame("large", create_versions(times, times, level=levels))
    run = client.run_flow(
        "flow large\ninput large\nbar 1m\noutput x = last(large.level)",
        snapshot=client.seal_snapshot("large"),
    )
    get_labels = record_canvas_labels(browser)

    open_page(f"runs/{run.run_id}?from=2024-01-01&to=2024-01-01T00:09:00Z")

    wait_for_text(browser, RESULTS, "9 windows from 2024-01-01T00:01:00Z")
    wait_until(lambda: {"5,000,100", "5,000,101"} <= get_labels().keys())

    plot = browser.find_element(By.CLASS_NAME, "u-over")
    minute_width = plot.size["width"] // 8
    actions = ActionChains(browser).move_to_element_with_offset(plot, minute_width // 2, 0)
    actions.click_and_hold().move_by_offset(2 * minute_width, 0).release().perform()

    wait_for_text(browser, RESULTS, "2 windows from 2024-01-01T00:06:00Z")


def run_levels(client, name, versions, bar):
    client.import_frame(name, versions)
    return client.run_flow(
        f"flow {name}\ninput {name}\nbar {bar}\noutput x = last({name}.level)",
        snapshot=client.seal_snapshot(name),
    )


def record_canvas_labels(browser):
    """Returns a function that gives the colour of each label that was drawn since."""
    browser.execute_script(
        "window.labels = {};"
        "CanvasRenderingContext2D.prototype.fillText = function (text) {"
        "  labels[text] = this.fillStyle;"
        "}"
    )
    return lambda: browser.execute_script("return labels")


def test_charts_the_last_values_of_a_delisted_key(browser, open_page, client):
    times = pd.date_range("2024-01-01 00:01", periods=3_000, freq="min", tz="UTC")
    listed = create_versions(times, times, level=1.0)
    delisted = listed.head(400).assign(symbol="OLD", level=7.0)
    run = run_levels(client, "delisted", pd.concat([listed, delisted], ignore_index=True), "1m")

    open_page(f"runs/{run.run_id}?key=OLD")

    wait_for_text(browser, RESULTS, "in 300 windows from 2024-01-01T01:41:00Z")
    wait_for_text(browser, RESULTS, "Last value at 2024-01-01T06:40:00Z: 7")
    enter_text(browser, "key", "ABSENT")
    wait_for_text(browser, RESULTS, "no value in the last 3,000 windows up to 2024-01-03T02:00:00Z")


@pytest.mark.parametrize(
    ("name", "levels", "labels"),
    [
        ("tiny", [1e-11, 3e-11, 2e-11], {"1E-11", "3E-11"}),
        ("close", [1 + 1e-11, 1 + 3e-11, 1 + 2e-11], {"1.00000000001", "1.00000000003"}),
    ],
)
def test_charts_short_bars_and_tiny_differences(browser, open_page, client, name, levels, labels):
    times = pd.date_range("2024-01-01 00:00:00.1", periods=3, freq="100ms", tz="UTC")
    run = run_levels(client, name, create_versions(times, times, level=levels), "100ms")
    get_labels = record_canvas_labels(browser)

    open_page(f"runs/{run.run_id}")
    wait_until(lambda: labels <= get_labels().keys())
    browser.find_element(By.LINK_TEXT, "Show the values").click()

    cells = "[aria-label=Results] .content > table td"
    wait_for_text(browser, cells, "Z")
    assert get_texts(browser, cells)[::3] == [f"2024-01-01T00:00:00.{n}00Z" for n in (3, 2, 1)]
    assert [float(text) for text in get_texts(browser, cells)[2::3]] == levels[::-1]


def test_open_chart_follows_the_colour_scheme(browser, open_page, run):
    def set_scheme(value):
        features = [{"name": "prefers-color-scheme", "value": value}]
        browser.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": features})

    get_labels = record_canvas_labels(browser)
    set_scheme("light")
    open_page(f"runs/{run.run_id}")
    wait_until(lambda: get_labels().get("20") == "#5d6778")

    set_scheme("dark")

    wait_until(lambda: get_labels()["20"] == "#97a1b2")
    set_scheme("")


def test_outlines_the_tasks_of_the_critical_path(browser, open_page, client):
    times = pd.date_range("2024-01-01", periods=3, tz="UTC")
    run = run_levels(client, "traced", create_versions(times, times, level=1.0), "1d")
    path = run.get_critical_path()

    open_page(f"runs/{run.run_id}")

    wait_for_text(browser, "svg .outlined", f"fence token {path.fence_tokens[-1]}:")
    wait_for_text(browser, "[aria-label='Critical path'] td", "evaluation")
    phases = get_texts(browser, "[aria-label='Critical path'] td:first-child")
    assert set(path.phase_millis) <= set(phases)


def test_compares_the_runs_of_a_sweep(browser, open_page, client, flow, snapshot):
    compared = flow.replace("flow total", "flow compared")
    client.run_sweep(compared, {"n": [2, 3, 1]}, snapshot=snapshot, end="2024-01-04", tags=["q3"])
    open_page("runs?search=q3")
    wait_for_text(browser, "td a", "compared: sweep of 3")

    def get_rows():
        return list(zip(*(get_texts(browser, f"td:nth-child({n})") for n in (1, 2)), strict=False))

    browser.find_element(By.LINK_TEXT, "Compare").click()
    wait_until(lambda: get_rows() == [("1", ""), ("2", "20"), ("3", "31")])

    browser.find_element(By.LINK_TEXT, "total").click()
    browser.find_element(By.LINK_TEXT, "total ▴").click()
    wait_until(lambda: get_rows() == [("3", "31"), ("2", "20"), ("1", "")])

    enter_text(browser, "key", "NA")
    wait_until(lambda: get_rows() == [("3", "100"), ("1", ""), ("2", "")])


def test_fits_a_phone_and_keeps_times_on_one_line(browser, open_page, run):
    wait_for_text(browser, "time", "Z")
    metrics = {"width": 360, "height": 700, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    try:
        assert browser.execute_script("return document.documentElement.scrollWidth") <= 360
        assert browser.execute_script(
            "return document.querySelector('time').getClientRects().length === 1"
        )
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_shows_the_version_includes_and_upstream_graph(
    browser, open_page, client, snapshot, tmp_path
):
    base = "flow base\ninput prices\nbar 1d\noutput x = last(prices.price)"
    base_run = client.run_flow(base, snapshot=snapshot)
    middle = 'flow middle\ninput "base@1" as base\nbar 1d\noutput x = last(base.x)'
    client.run_flow(middle, snapshot=snapshot)
    (tmp_path / "scale.flow").write_text("# <img src=x>\nlet scale = 2")
    (tmp_path / "top.flow").write_text(
        'flow top\ninclude "scale.flow"\ninput "middle@1" as middle\ninput "base@latest" as base\n'
        "bar 1d\noutput x = scale * last(middle.x) + last(base.x)"
    )
    run = client.run_flow(tmp_path / "top.flow", snapshot=snapshot)

    open_page(f"runs/{run.run_id}")

    wait_for_text(browser, "dd", "top@1")
    assert get_texts(browser, "[aria-label=Source] h3")[-1] == "scale.flow"
    assert get_texts(browser, "pre")[-1] == "# <img src=x>\nlet scale = 2"
    assert sorted(get_texts(browser, ".graph text")) == [
        "admin:base@1",
        "admin:middle@1",
        "prices",
        "this flow",
    ]
    assert len(get_texts(browser, ".graph path")) == 4
    browser.find_element(By.CSS_SELECTOR, f".graph [href$='{base_run.run_id}']").click()
    wait_for_text(browser, "dd", "base@1")


def test_lists_the_instruments_of_a_dataset(browser, open_page, snapshot):
    open_page("datasets/prices")

    wait_for_text(browser, "[aria-label='Newest revisions']", "1 of 2 records were revised")
    assert list_instruments(browser) == ["A", "NA"]


def test_shows_exact_integers_of_a_late_first_arrival(browser, open_page, client):
    order_id = 2**53 + 1
    event_times = pd.to_datetime(["2024-01-01 12:00", "2024-01-01 13:00"], utc=True)
    known_times = pd.to_datetime(["2024-01-04 12:00", "2024-01-01 13:00"], utc=True)
    client.import_frame(
        "orders",
        create_versions(event_times, known_times, record_id=[-order_id, 1], order=[order_id, 2]),
    )
    open_page("datasets/orders")

    enter_text(browser, "key", "A")

    cells = "[aria-label='Late first arrivals'] td"
    wait_for_text(browser, cells, "order=")
    assert get_texts(browser, cells) == [
        "2024-01-01T12:00:00Z",
        str(-order_id),
        "2024-01-04T12:00:00Z",
        "3 d",
        f"order={order_id}",
    ]


def test_shows_the_newest_revisions_of_a_busy_instrument(browser, open_page, client):
    times = pd.date_range("2024-01-01 00:00:01", periods=60_000, freq="s", tz="UTC")
    originals = create_versions(times, times, record_id=range(len(times)), price=1.0)
    revisions = [
        originals.iloc[rows].assign(known_time=pd.Timestamp(known_time, tz="UTC"), price=price)
        for rows, known_time, price in [
            (slice(100, 200), "2024-01-02 12:00", 2.0),
            ([-1], "2024-01-03 12:00", 3.0),
            ([0], "2024-01-04 12:00", 4.0),
        ]
    ]
    client.import_frame("busy", pd.concat([originals, *revisions], ignore_index=True))
    open_page("datasets/busy")

    enter_text(browser, "key", "A")

    wait_for_text(browser, "[aria-label='Newest revisions']", "102 of 60,000 records were revised")
    marks = get_texts(browser, "svg [data-state=revision]")
    assert marks[:2] == ["2024-01-04T12:00:00Z: price=4", "2024-01-03T12:00:00Z: price=3"]
    assert len(marks) == 30


def test_counts_an_old_revision_and_delays_below_a_millisecond(browser, open_page, client):
    key_count = 2_100
    times = pd.date_range("2020-01-01 12:00", periods=1_000, freq="D", tz="UTC").repeat(key_count)
    originals = create_versions(times, times + pd.Timedelta(1, "us"), record_id=0, price=1.0)
    originals["symbol"] = [f"K{index}" for index in range(key_count)] * 1_000
    revision = originals.iloc[[0]].assign(known_time=times[-1], price=2.0)
    client.import_frame("wide", pd.concat([originals, revision], ignore_index=True))
    open_page("datasets/wide")

    enter_text(browser, "key", "K0")

    wait_for_text(browser, "[aria-label='Newest revisions']", "1 of 1,000 records were revised")
    wait_for_text(browser, "[aria-label='Late first arrivals']", "1,000 of 1,000 records")
    assert "0.001 ms" in get_texts(browser, "[aria-label='Late first arrivals'] td")

    enter_text(browser, "from", "2022-01-01")

    wait_for_text(browser, ".content", "Only records with events after 2022-01-01 are counted")


@pytest.mark.filterwarnings("ignore:.*as stated")
def test_shows_late_deliveries_by_their_arrival(browser, open_page, client):
    def import_version(event_day, known_day, price):
        times = [[datetime(2024, 1, day, tzinfo=UTC)] for day in (event_day, known_day)]
        client.import_frame("arrivals", create_versions(*times, record_id=0, price=price))

    import_version(1, 1, 10.0)
    import_version(2, 2, 20.0)
    client.seal_snapshot("arrivals")
    client.open_dataset("arrivals")
    import_version(2, 10, 20.5)
    import_version(1, 3, 10.5)
    import_version(2, 9, 20.2)
    import_version(4, 4, 40.0)
    open_page("datasets/arrivals")

    enter_text(browser, "key", "A")

    wait_for_text(browser, "[aria-label='Late first arrivals']", "1 of 3 records")
    revisions = [text.split(": ") for text in get_texts(browser, "svg [data-state=revision]")]
    assert [values for _, values in revisions] == ["price=10.5", "price=20.5"]
    assert not any(time.startswith("2024-01") for time, _ in revisions)
    [vintage] = get_texts(browser, "svg [data-state=vintage]")
    assert vintage.endswith("price=20.2 (older vintage)")


def test_shows_live_lag_and_a_rejected_zombie(cluster, browser, open_page, client):
    with client.open_producer("quotes", "test", repeats="records") as producer:
        producer.append_frame({"symbol": ["A"], "event_time": [datetime.now(UTC)], "bid": [1.0]})
    stream = client.start_live(
        "flow bids\ninput quotes\nbar 1s\noutput bid = latest(quotes.bid, 1h)"
    )
    windows = stream.subscribe_results()
    owner_id = stream.explain_value(next(windows).window_end, "A")["worker_id"]
    owner_pid = cluster.get_pid(owner_id)

    os.kill(owner_pid, signal.SIGSTOP)
    try:
        wait_until(
            lambda: stream.explain_value(next(windows).window_end, "A")["worker_id"] != owner_id
        )
    finally:
        os.kill(owner_pid, signal.SIGCONT)
    open_page(f"runs/{stream.run_id}")

    wait_for_text(browser, "[aria-label=Tasks] td", owner_id)
    wait_for_text(browser, "dt", "Live lag")
    assert get_texts(browser, "svg [data-state=rejected]")
    stream.stop()
    wait_for_text(browser, "dt", "Stopped by")


def test_lists_a_node_that_is_down(cluster, browser, open_page):
    open_page("cluster")
    wait_for_text(browser, "h3", "workers: 2 of 2 up")

    with cluster.kill_node("worker-2"):
        wait_for_text(browser, "h3", "workers: 1 of 2 up")
        assert "worker-2" in get_texts(browser, "td")


@pytest.mark.parametrize("token", ["wrong", "\u201cquoted\u201d"])
def test_wrong_token_shows_no_data(browser, open_page, token):
    browser.find_element(By.ID, "sign-out").click()

    enter_text(browser, "token", token)

    wait_for_text(browser, ".error", "UNAUTHENTICATED")
    assert get_texts(browser, "h2") == ["Sign in"]
