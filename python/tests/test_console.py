"""Drives the web console in a real browser."""

import os
import shutil
import signal
from datetime import UTC, datetime

import pandas as pd
import pytest
from local_cluster import wait_until
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys


@pytest.fixture(scope="module")
def browser():
    if not (driver_file := shutil.which("chromedriver")):
        pytest.skip("chromedriver is not on PATH")
    options = webdriver.ChromeOptions()
    for flag in [
        "headless",
        "disable-gpu",
        "disable-quic",
        "disable-background-networking",
        "disable-component-update",
        "disable-sync",
        "disable-dev-shm-usage",
    ]:
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(options, webdriver.ChromeService(driver_file)) as driver:
        driver.implicitly_wait(60)
        yield driver


@pytest.fixture
def open_page(cluster, browser):
    url = cluster.run_cli("console").strip()
    browser.get(url)
    wait_for_text(browser, "h2", "Runs")
    return lambda page: browser.get(f"{url.partition('#')[0]}#/{page}")


def get_texts(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)"
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, expected):
    wait_until(lambda: any(expected in text for text in get_texts(browser, selector)))


def enter_text(browser, name, text):
    field = browser.find_element(By.NAME, name)
    field.send_keys(Keys.BACKSPACE * len(field.get_property("value")), text, Keys.ENTER)


def test_charts_an_instrument_and_loads_nothing_from_outside(browser, open_page, run):
    open_page(f"runs/{run.run_id}")
    wait_for_text(browser, "[aria-label=Results] title", "2024-01-04T00:00:00Z: 31")

    enter_text(browser, "key", "NA")

    wait_for_text(browser, "[aria-label=Results] title", "2024-01-04T00:00:00Z: 100")
    wait_for_text(browser, "dd", "3 / 3")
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

    wait_for_text(browser, "[aria-label=Results] title", "2024-02-29T21:00:00Z: 1")
    assert len(get_texts(browser, "[aria-label=Results] circle")) == 300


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


def test_wrong_token_shows_no_data(browser, open_page):
    browser.find_element(By.ID, "sign-out").click()

    enter_text(browser, "token", "wrong")

    wait_for_text(browser, ".error", "UNAUTHENTICATED")
    assert get_texts(browser, "h2") == ["Sign in"]
