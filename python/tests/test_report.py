import matplotlib.pyplot as plt
import pandas as pd
import pytest

import fenceline
from fenceline.results import fetch_filters

FLOW = "input scored\nbar 1d\noutput score = last(scored.score)\noutput ret = last(scored.ret)"


@pytest.fixture(scope="module")
def scored_run(cluster):
    """The ranking reverses on day 2, and C has no return on day 4."""
    client = fenceline.connect(cluster.config_file)
    times = pd.date_range("2024-01-01", periods=4, tz="UTC").repeat(3)
    frame = pd.DataFrame(
        {
            "symbol": ["A", "B", "C"] * 4,
            "event_time": times,
            "known_time": times,
            "score": [1, 2, 3, 3, 2, 1, 3, 2, 1, 3, 2, 1],
            "ret": [9, 9, 9, 9, 9, 9, -0.02, 0.01, 0.04, -0.02, 0.02, None],
        }
    )
    client.import_frame("scored", frame)
    client.seal_snapshot("scored")
    yield client.run_flow(FLOW)
    plt.close("all")


def test_report_trades_a_window_after_its_signal(scored_run):
    with pytest.warns(UserWarning, match="1 positions, the first of key 'C' .* have no return"):
        report = scored_run.plot_report("score", "ret", cost=0.001, quantile_count=3)

    assert report.windows["turnover"].tolist() == [0, 0, 1, 2]
    assert report.windows["rank_ic"].dropna().tolist() == [1, -1]
    assert report.windows["cumulative_profit"].tolist() == pytest.approx([0, 0, 0.029, 0.017])
    assert report.quantile_returns.tolist() == pytest.approx([-0.02, 0.015, 0.01])
    assert len(report.figure.axes) == 4


@pytest.mark.parametrize(
    ("returns", "lag", "message"), [("ret", 0, "at least 1"), ("rets", 2, "two of the outputs")]
)
def test_report_refuses_invalid_arguments(scored_run, returns, lag, message):
    with pytest.raises(fenceline.InvalidRequestError, match=message):
        scored_run.plot_report("score", returns, lag=lag)


def test_report_trades_no_signal_before_its_as_of_time(cluster, scored_run):
    client = fenceline.connect(cluster.config_file)
    times = pd.date_range("2024-01-01", periods=8, tz="UTC").repeat(2)
    frame = pd.DataFrame(
        {"symbol": ["A", "B"] * 8, "event_time": times, "score": [1, 2] * 8, "ret": [0, 0.02] * 8}
    )
    client.import_frame("delayed", frame, known_delay="36h")
    client.seal_snapshot("delayed")
    run = client.run_flow(FLOW.replace("scored", "delayed") + "\ndelay 36h")

    assert run.plot_report("score", "ret").windows["turnover"].tolist()[:5] == [0, 0, 0, 1, 0]
    with pytest.warns(UserWarning, match="lag=2 trades"):
        run.plot_report("score", "ret", lag=2)


def test_report_refuses_a_filter_that_hides_the_return_of_a_held_key(client, scored_run):
    filtered = client.run_flow(FLOW + "\nfilter coalesce(ret, 0) > -0.01")
    masked = client.run_flow(
        FLOW.replace("last(scored.score)", "if(last(scored.ret) > -0.01, last(scored.score), null)")
    )

    with pytest.raises(fenceline.InvalidRequestError, match=r"key 'A' .* if\(CONDITION, score"):
        filtered.plot_report("score", "ret")
    with pytest.raises(fenceline.InvalidRequestError, match="filter"):
        fenceline.summarize_runs([filtered], "score", "ret")
    with pytest.warns(UserWarning, match="key 'C'"):
        report = masked.plot_report("score", "ret", cost=0)
    assert report.windows["net_profit"].iloc[2] == pytest.approx(0.03)


@pytest.mark.parametrize("day", [3, 4])
def test_report_refuses_a_filter_that_empties_a_window(client, scored_run, day):
    """The window that ends at the start of January `day` has the date before it."""
    name = f"regime_{day}"
    filtered = client.run_flow(f"flow {name}\n{FLOW}\nfilter day_of_week() != {day - 1}")
    header = f'input "{name}@1" as f\nbar 1d\noutput score = last(f.score)\n'
    reader = client.run_flow(header + "output ret = last(f.ret)")
    mixed = client.run_flow(
        header + "input scored\noutput ret = last(f.ret) + cs_count(last(scored.ret))"
    )

    for run in (filtered, reader):
        with pytest.raises(fenceline.InvalidRequestError, match=f"1 windows .* 2024-01-0{day}"):
            run.plot_report("score", "ret")
        with pytest.raises(fenceline.InvalidRequestError, match="filter"):
            fenceline.summarize_runs([run], "score", "ret")
    with pytest.warns(UserWarning) as caught:
        mixed.plot_report("score", "ret")
    assert any("comes from an input flow" in str(warning.message) for warning in caught)


def test_report_of_an_alias_has_the_filters_of_its_earlier_versions(client, scored_run):
    client.run_flow(f"flow moved\n{FLOW}\nfilter day_of_week() != 2")
    client.set_alias("moved@1", "production")
    client.run_flow(f"flow moved\n{FLOW}\nfilter day_of_week() != 9")
    client.set_alias("moved@2", "production")
    client.run_flow(f"flow moved\n{FLOW}")
    client.set_alias("moved@3", "production")
    # The filtered version of this alias is replaced before its first window.
    for version in (3, 1, 3):
        client.set_alias(f"moved@{version}", "staging")

    with pytest.raises(fenceline.InvalidRequestError, match=r"1 windows .* filter"):
        client.get_results("moved@production").plot_report("score", "ret")
    assert not fetch_filters(client.get_results("moved@staging")).has_any


def test_report_omits_the_windows_without_input_of_a_filtered_flow(client, scored_run):
    times = pd.bdate_range("2024-01-02", periods=10, tz="UTC").repeat(2)
    frame = pd.DataFrame(
        {"symbol": ["A", "B"] * 10, "event_time": times, "score": [1, 2] * 10, "ret": 0.01}
    )
    client.import_frame("weekdays", frame.assign(known_time=times))
    client.seal_snapshot("weekdays")
    flow = FLOW.replace("scored", "weekdays")
    expected = client.run_flow(flow).plot_report("score", "ret").windows
    filtered = client.run_flow(f"flow screened\n{flow}\nfilter ret > -1")
    reader = client.run_flow(
        FLOW.replace("input scored", 'input "screened@1" as scored'),
    )

    for run in (filtered, reader):
        with pytest.warns(UserWarning, match="4 windows .* no records"):
            pd.testing.assert_frame_equal(run.plot_report("score", "ret").windows, expected)
    # Fridays and Mondays adjoin the windows without input.
    for day in (4, 7):
        emptied = client.run_flow(f"{flow}\nfilter day_of_week() != {day}")
        with pytest.raises(fenceline.InvalidRequestError, match="filter"):
            emptied.plot_report("score", "ret")


def test_summary_has_the_params_and_statistics_of_each_run(client, scored_run):
    flow = "input scored\nbar 1d\nparam sign_ = 1\noutput score = sign_ * last(scored.score)\n"
    runs = client.run_sweep(flow + "output ret = last(scored.ret)", {"sign_": [1, -1]})

    table = fenceline.summarize_runs(
        runs, "score", "ret", cost=0.001, other_signals={"base": (scored_run, "score")}
    )

    # The first run's profits are 0.029 and -0.012, and the second's -0.031 and 0.008.
    assert table.index.tolist() == [run.run_id for run in runs]
    assert table.to_dict("list") == {
        "sign_": [1, -1],
        "sharpe_ratio": pytest.approx(
            [0.017 / 0.041 * 182.625**0.5, -0.023 / 0.039 * 182.625**0.5]
        ),
        "net_profit": pytest.approx([0.017, -0.023]),
        "turnover": [1.5, 1.5],
        "rank_ic": [0, 0],
        "correlation_base": [1, -1],
    }


def test_report_ignores_weekend_records_that_give_no_return(client, scored_run):
    times = pd.date_range("2024-01-02", periods=14, tz="UTC").repeat(3)
    frame = pd.DataFrame(
        {"symbol": ["A", "B", "C"] * 14, "event_time": times, "score": [1, 2, 3] * 14, "ret": 0.01}
    )
    is_traded = (times.weekday < 5) | (frame["symbol"] == "C")
    client.import_frame("traded", frame[is_traded], known_delay="0s")
    client.import_frame("headlines", frame, known_delay="0s")
    client.seal_snapshot("traded", "headlines")
    flow = FLOW.replace("input scored", 'input headlines\ninput traded as scored keys ["A", "B"]')
    flow = flow.replace("last(scored.score)", "last(scored.score) + last(headlines.score)")

    with pytest.warns(UserWarning, match="count as holidays"):
        client.run_flow(flow + "\nfilter ret > -1").plot_report("score", "ret")
    with pytest.raises(fenceline.InvalidRequestError, match="filter"):
        client.run_flow(flow + "\nfilter day_of_week() != 2").plot_report("score", "ret")
