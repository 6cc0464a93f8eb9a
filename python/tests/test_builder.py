from datetime import timedelta

import lightgbm
import numpy as np
import pytest

from fenceline import CompileError, Expression, FlowBuilder, ops


def build_flow(create_output):
    flow = FlowBuilder("built", bar=timedelta(days=1), delay="0s")
    prices = flow.add_input("prices")
    flow.add_statement("let c = last(prices.price)")
    flow.add_outputs(y=create_output(prices, Expression("c")))
    return flow


def assert_same_id(client, flow, text):
    assert client.check_flow(flow)["flow_id"] == client.check_flow(text)["flow_id"]


@pytest.mark.usefixtures("snapshot")
@pytest.mark.parametrize(
    ("create_output", "expected"),
    [
        (lambda _, c: 1 - (c - 2) / -c * -1e-5, "1 - (c - 2) / -c * -0.00001"),
        (lambda _, c: np.float64(2) / abs(c) ** np.int64(3), "2 / pow(abs(c), 3)"),
        (lambda _, c: c * ((c > 1) & ~(c == 2) | (c != 3)), "c * (c > 1 and not c == 2 or c != 3)"),
        (lambda *_: -Expression("c + 1") * Expression("c - 2"), "-(c + 1) * (c - 2)"),
        (lambda _, c: ops.if_(c <= 2, c, None), "if(c <= 2, c, null)"),
        (lambda _, c: c - ops.at_key(c, 'A"\\'), r'c - at_key(c, "A\"\\")'),
        (
            lambda t, _: ops.sum((x := t.price * 2) * x, where=t["price"] >= x),
            "sum(prices.price * 2 * (prices.price * 2), where = prices.price >= prices.price * 2)",
        ),
        (
            lambda t, c: ops.cs_residual(c, [ops.latest(t.price, timedelta(hours=36)), c * c]),
            "cs_residual(c, [latest(prices.price, 36h), c * c])",
        ),
    ],
)
def test_expression_has_the_id_of_its_text(client, create_output, expected):
    text = f"input prices\nbar 1d\nlet c = last(prices.price)\noutput y = {expected}"

    assert_same_id(client, build_flow(create_output), text)


def test_statements_have_the_id_and_results_of_their_text(client, snapshot):
    flow = FlowBuilder("built_state", bar="1d", start="2024-01-01")
    close = ops.last(flow.add_input("prices", name="p", keys=["A"]).price)
    decay = flow.add_param("decay", -0.5)
    total = flow.add_state(
        "total",
        lambda prior: (x := ops.coalesce(prior, 0)) * decay + x + close,
        condition=close > 0,
    )
    flow.add_outputs(total=total)
    flow.add_filter(total > 10)
    text = """
        input prices as p keys ["A"]
        bar 1d
        start 2024-01-01
        let c = last(p.price)
        param decay = -0.5
        let x = coalesce(prior(total), 0)
        state total = x * decay + x + c while c > 0
        output total = total
        filter total > 10
    """

    assert_same_id(client, flow, text)
    assert client.run_flow(flow, snapshot=snapshot).to_arrow()["total"].to_pylist() == [25]


@pytest.mark.usefixtures("snapshot")
def test_shared_and_deep_expressions_compile(client):
    def double_repeatedly(_, value):
        for _ in range(60):
            value = value + value
        return value

    assert len(str(build_flow(double_repeatedly))) < 3_000
    client.check_flow(build_flow(double_repeatedly))
    client.check_flow(build_flow(lambda _, c: sum(ops.lag(c, n) for n in range(1, 601))))


@pytest.mark.parametrize("is_published", [False, True])
def test_refuses_features_in_another_order_than_the_model(client, snapshot, is_published):
    names = ["level", "spread"] if is_published else ["price", "event_time"]
    data = lightgbm.Dataset(np.eye(2), [0, 1], feature_name=names)
    model = f"ordered_{names[0]}"
    client.add_model(model, lightgbm.train({"verbose": -1}, data, 1), known_time="2024-01-01")

    def build_scores(step):
        flow = FlowBuilder("scores", bar="1d", delay="0s")
        prices = flow.add_input("prices")
        features = [ops.last(prices.price), ops.last(prices.event_time)]
        flow.add_outputs(score=ops.predict(flow.add_input(model), features[::step]))
        flow.add_outputs(**dict(zip(names if is_published else "ab", features, strict=True)))
        return flow

    client.check_flow(build_scores(1))
    with pytest.raises(CompileError, match="another order"):
        client.check_flow(build_scores(-1))


def test_chained_comparison_is_refused():
    with pytest.raises(TypeError, match="no truth value"):
        build_flow(lambda _, c: 0 < c < 1)
