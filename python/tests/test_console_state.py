"""The web console's navigation, and what it shows when the cluster changes under it."""

import json
import os
import re
import signal
from datetime import UTC, datetime, timedelta

import pandas as pd
import pytest
from console_browser import enter_text, get_texts, get_value, sign_in, wait_for_text
from local_cluster import start_cluster, wait_until
from selenium.webdriver.common.by import By

import fenceline

RESULTS = "[aria-label=Results] .note"


def add_analyst(cluster, name, directory, *options):
    config_file = directory / f"{name}.json"
    cluster.run_cli("user", "add", name, "--role=analyst", "--output", config_file, *options)
    return config_file


def get_console_url(config_file, gateway_index=0):
    config = json.loads(config_file.read_text())
    return f"{config['gateways'][gateway_index]}/#token={config['token']}"


def click_link(browser, text):
    browser.find_element(By.PARTIAL_LINK_TEXT, text).click()


@pytest.fixture(scope="module")
def silent_stream(cluster):
    """A stream whose only record is ten minutes old."""
    client = fenceline.connect(cluster.config_file)
    time = datetime.now(UTC) - timedelta(minutes=10)
    client.import_frame(
        "silent", pd.DataFrame({"symbol": ["A"], "event_time": time, "known_time": time, "x": 1.0})
    )
    client.open_dataset("silent")
    stream = client.start_live("flow silent\ninput silent\nbar 1s\noutput x = latest(silent.x, 1h)")
    yield stream
    stream.stop()


@pytest.mark.parametrize("page", ["runs", "datasets/prices"])
def test_replaced_token_removes_the_data(cluster, browser, run, tmp_path, page):
    name = f"revoked-{page.partition('/')[0]}"
    sign_in(browser, get_console_url(add_analyst(cluster, name, tmp_path)))(page)
    wait_for_text(browser, "td", "Z")

    token = cluster.run_cli("user", "token", name).strip()

    wait_for_text(browser, "h2", "Sign in")
    assert get_texts(browser, "td") == []
    browser.refresh()
    enter_text(browser, "token", token)
    wait_for_text(browser, "td", "Z")
    assert browser.current_url.endswith(page)


def test_groups_a_sweep_and_finds_an_earlier_run(cluster, browser, flow, snapshot, tmp_path):
    config_file = add_analyst(cluster, "sweeper", tmp_path)
    client = fenceline.connect(config_file)
    first_run = client.run_flow(flow.replace("flow total", "flow first"), snapshot=snapshot)
    client.run_sweep(flow, {"n": range(101, 301)}, snapshot=snapshot)

    sign_in(browser, get_console_url(config_file))("runs?owner=sweeper")

    wait_until(
        lambda: get_texts(browser, "td a") == ["▸ total: sweep of 200", "Compare", "first@1"]
    )
    assert "n=101…300" in get_texts(browser, "td")
    click_link(browser, "sweep of 200")
    wait_until(lambda: len(set(get_texts(browser, "td code"))) == 201)
    for search in ["FIRS", first_run.run_id]:
        enter_text(browser, "search", "absent")
        wait_for_text(browser, ".note", "No runs.")
        enter_text(browser, "search", search)
        wait_until(lambda: get_texts(browser, "td code") == [first_run.run_id])


def test_finds_runs_by_version_owner_and_parameter(cluster, browser, flow, snapshot, tmp_path):
    config_file = add_analyst(cluster, "searcher", tmp_path)
    client = fenceline.connect(config_file)
    named = flow.replace("flow total", "flow sought")
    first, second = (
        client.run_flow(named, params={"n": n}, snapshot=snapshot).run_id for n in (71, 712)
    )
    open_page = sign_in(browser, get_console_url(config_file))

    for query, expected in [
        ("search=sought@1", [first]),
        ("search=searcher:sought", [second, first]),
        ("search=searcher:sought@2", [second]),
        ("search=earche n=71", [first]),
        ("owner=earch", [second, first]),
    ]:
        open_page(f"runs?{query}")
        wait_until(lambda expected=expected: get_texts(browser, "td code") == expected)


def test_expands_a_sweep_at_an_address_without_a_fragment(
    browser, open_page, client, flow, snapshot
):
    runs = client.run_sweep(
        flow.replace("flow total", "flow bare"), {"n": [1, 2]}, snapshot=snapshot
    )
    browser.get(browser.current_url.partition("#")[0])

    click_link(browser, "bare: sweep of 2")

    wait_for_text(browser, "td code", runs[0].run_id)


def test_counts_a_filtered_sweep_among_all_its_runs(browser, open_page, client, flow, snapshot):
    client.run_sweep(
        flow.replace("flow total", "flow part"), {"n": [1, 2, 3, 4]}, snapshot=snapshot
    )

    open_page("runs?search=part n=2&state=succeeded")

    wait_for_text(browser, "td a", "part: 1 of a sweep of 4")


def test_names_who_interrupted_a_run_and_why(cluster, browser, client, price_frame, tmp_path):
    config_file = add_analyst(cluster, "interrupted", tmp_path)
    client.import_frame("replaced", price_frame)
    client.open_dataset("replaced")
    cancelled, stopped = (
        fenceline.connect(config_file).start_live(
            f"flow {name}\ninput replaced\nbar 1h\noutput {name} = last(replaced.price)"
        )
        for name in ["x", "y"]
    )
    client.get_run(cancelled.run_id).cancel()
    client.import_frame(
        "replaced", price_frame.assign(symbol="B"), backfill=True, stop_streams=True
    )
    open_page = sign_in(browser, get_console_url(config_file))

    open_page(f"runs/{cancelled.run_id}")
    wait_for_text(browser, "dl div", "Cancelled byadmin")
    open_page(f"runs/{stopped.run_id}")
    wait_for_text(browser, "dl div", "Cause--stop-streams of dataset replaced")
    open_page("runs?owner=interrupted&state=stopped")
    wait_until(lambda: get_texts(browser, "td code") == [stopped.run_id])
    assert "cancelled by  admin" in re.sub(
        " {2,}", "  ", cluster.run_cli("runs", "show", cancelled.run_id)
    )


@pytest.mark.parametrize("page", ["runs", "sweeps", "datasets"])
def test_revoked_grant_removes_the_values(cluster, browser, client, price_frame, tmp_path, page):
    name = f"secret_{page}"
    config_file = add_analyst(cluster, name, tmp_path)
    client.import_frame(name, price_frame, private=True)
    cluster.run_cli("dataset", "grant", name, name, "--read")
    (run, _) = client.run_sweep(
        f"flow {name}\ninput {name}\nbar 1d\nparam n = 1\noutput x = n * latest({name}.price, 9d)",
        {"n": [1, 2]},
        snapshot=client.seal_snapshot(name),
    )
    target = name if page == "datasets" else run.run_id
    sign_in(browser, get_console_url(config_file))(f"{page}/{target}")
    values = "line-chart" if page == "runs" else "td"
    wait_until(lambda: get_texts(browser, values))

    cluster.run_cli("dataset", "revoke", name, name)

    wait_for_text(browser, ".error", "PERMISSION_DENIED")
    assert get_texts(browser, values) == []


def test_opens_a_page_once_its_gateway_answers(browser, open_page, run):
    browser.execute_script(
        "window.realFetch = fetch; window.fetch = () => Promise.reject(new TypeError('No route'))"
    )
    open_page(f"runs/{run.run_id}")
    wait_for_text(browser, ".error", "No route")

    browser.execute_script("window.fetch = realFetch")

    wait_for_text(browser, RESULTS, "total of A")


def test_slow_cluster_status_keeps_the_refresh_interval(browser, open_page):
    # Each request seems to take a minute, and the delays of the timers are recorded.
    browser.execute_script(
        "const [realFetch, realNow, realSetTimeout] = [fetch, Date.now, setTimeout];"
        "let offset = 0; window.delays = [];"
        "Date.now = () => realNow() + offset;"
        "window.fetch = (...values) => realFetch(...values).finally(() => (offset += 60000));"
        "window.setTimeout = (task, delay) => (delays.push(delay), realSetTimeout(task, delay));"
    )
    open_page("cluster")
    wait_for_text(browser, "h3", "workers: ")
    browser.execute_script("delays.length = 0")

    wait_until(lambda: browser.execute_script("return delays").count(2000) >= 2)


def test_pages_list_every_run_once(cluster, browser, flow, snapshot, tmp_path):
    config_file = add_analyst(cluster, "pager", tmp_path)
    client = fenceline.connect(config_file)
    run_ids = [client.run_flow(flow, snapshot=snapshot).run_id for _ in range(53)]

    sign_in(browser, get_console_url(config_file))("runs?owner=pager")

    wait_until(lambda: get_texts(browser, "td code") == run_ids[:2:-1])
    click_link(browser, "Older")
    wait_until(lambda: get_texts(browser, "td code") == run_ids[2::-1])
    assert get_texts(browser, ".links a") == ["Newest"]


def test_keeps_choices_across_reload_and_back(browser, open_page, run):
    open_page(f"runs/{run.run_id}")
    enter_text(browser, "key", "NA")
    wait_for_text(browser, RESULTS, "total of NA")

    browser.refresh()
    wait_for_text(browser, RESULTS, "total of NA")
    assert get_value(browser, "key") == "NA"

    browser.back()
    wait_for_text(browser, RESULTS, "total of A")
    assert get_value(browser, "key") == ""


def test_refresh_keeps_input_focus_and_selection(browser, open_page, silent_stream):
    def wait_for_refresh():
        previous = get_texts(browser, RESULTS)
        wait_until(lambda: get_texts(browser, RESULTS) != previous)

    open_page(f"runs/{silent_stream.run_id}")
    wait_for_text(browser, RESULTS, "x of A")
    field = browser.find_element(By.NAME, "key")

    field.send_keys("unfinished")
    wait_for_refresh()

    assert get_value(browser, "key") == "unfinished"
    assert browser.switch_to.active_element == field
    assert "x of A" in get_texts(browser, RESULTS)[0]

    browser.refresh()
    wait_for_text(browser, RESULTS, "x of A")
    browser.execute_script(
        "getSelection().selectAllChildren(arguments[0])", browser.find_element(By.TAG_NAME, "dd")
    )
    previous_facts = get_texts(browser, "dd")
    wait_until(lambda: get_texts(browser, "dd") != previous_facts)

    assert browser.execute_script("return String(getSelection())").strip() == "silent@1"


def test_new_run_keeps_the_focused_link(browser, open_page, client, flow, snapshot, run):
    link = browser.find_element(By.CSS_SELECTOR, f"[href$='{run.run_id}']")
    browser.execute_script("arguments[0].focus()", link)

    new_run = client.run_flow(flow, snapshot=snapshot)

    wait_for_text(browser, "td code", new_run.run_id)
    assert browser.switch_to.active_element.get_attribute("href").endswith(run.run_id)


def test_warns_of_a_silent_feed(browser, open_page, silent_stream):
    for page in ["runs", f"runs/{silent_stream.run_id}"]:
        open_page(page)

        wait_for_text(browser, "h2", "Runs" if page == "runs" else silent_stream.run_id)
        wait_for_text(browser, ".warning", "Live dataset 'silent' has had no row for")


def test_follows_a_cancelled_run_that_is_retried(browser, open_page, silent_stream):
    silent_stream.cancel()
    open_page(f"runs/{silent_stream.run_id}")
    wait_for_text(browser, "dd .badge", "cancelled")

    silent_stream.retry()

    wait_for_text(browser, "dd .badge", "running")


def test_marks_data_stale_while_its_gateway_is_paused(cluster, browser, open_page):
    open_page("cluster")
    wait_for_text(browser, "h3", "gateways: 2 of 2 up")
    first_tab = browser.current_window_handle
    gateway_pid = cluster.get_pid("gateway-1")

    os.kill(gateway_pid, signal.SIGSTOP)
    try:
        wait_for_text(browser, ".error", "The data is stale")
        assert get_texts(browser, ".stale")
        browser.switch_to.new_window()
        sign_in(browser, get_console_url(cluster.config_file, gateway_index=1))("cluster")
        assert browser.current_url.startswith("https://")
        wait_for_text(browser, "h3", "gateways: 1 of 2 up")
        browser.close()
    finally:
        os.kill(gateway_pid, signal.SIGCONT)
        browser.switch_to.window(first_tab)

    wait_until(lambda: get_texts(browser, ".stale") == [])
    wait_for_text(browser, "h3", "gateways: 2 of 2 up")


def test_shows_storage_and_quota(cluster, browser, open_page, price_frame, snapshot, tmp_path):
    config_file = add_analyst(cluster, "storer", tmp_path, "--max-stored-bytes=5GB")
    client = fenceline.connect(config_file)
    client.import_frame("stored", price_frame)
    byte_count = wait_until(lambda: client.list_usage()[0]["dataset_bytes"])
    size = f"{byte_count} B" if byte_count < 1000 else f"{round(byte_count / 1000, 1):g} kB"

    open_page("storage")
    wait_until(lambda: {"admin", "storer"} <= set(get_texts(browser, "td")))

    sign_in(browser, get_console_url(config_file))("storage")
    wait_until(lambda: get_texts(browser, "td") == ["storer", size, "0 B", size, " 5 GB"])


def test_charts_without_tls(browser, price_frame, flow, tmp_path):
    options = ["--coordinators=1", "--gate-shards=1", "--workers=1"]
    with start_cluster(tmp_path / "cluster", *options) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("prices", price_frame)
        run = client.run_flow(flow, snapshot=client.seal_snapshot(frontier="2024-01-04"))

        sign_in(browser, cluster.run_cli("console").strip())(f"runs/{run.run_id}")

        wait_for_text(browser, RESULTS, "2024-01-04T00:00:00Z: 31")
        assert browser.current_url.startswith("http://")
        assert get_texts(browser, "line-chart canvas")
