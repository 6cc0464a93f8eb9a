"""Generates random flows whose values are exact in float64, and renders them as text.

A flow is a JSON object, and an expression is a list that starts with its operator.
"""

import os
from collections.abc import Callable
from random import Random
from typing import Any

from history_check.record import MILLISECOND, format_time
from history_check.types import Expression, Flow, JsonObject

IS_LARGE = (
    os.environ.get("HISTORY_CHECK_LARGE") == "1"
)  # More keys, archived segments and lookbacks from bar blocks.
KEYS = ["AAPL", "MSFT", "BRK.B", "0700", "NA", "Ünï", "ZZ", "a", "\U0001f600", "\uff21"] + [
    f"K{index}" for index in range(290 if IS_LARGE else 30)
]
KEY_WEIGHTS = [1 / (rank + 1) ** (1.2 if IS_LARGE else 1.7) for rank in range(len(KEYS))]
# The generation by which a flow or a read names its dataset as stated.
STATED_GENERATION = -1
# With this many bars in each of LOOKBACK_COUNT lookbacks, a batch run uses stages (docs/engine.md).
STAGED_BAR_COUNT = 640_000 // len(KEYS)
LOOKBACK_COUNT = 14
REDUCTIONS = ["ts_sum", "ts_max", "ts_min", "ts_count", "ts_median"]


class FlowGenerator:
    def __init__(self, generator: Random, columns_by_dataset: dict[str, list[str]]) -> None:
        self.random = generator
        self.columns_by_dataset = columns_by_dataset
        # Expressions that later flows repeat, so that the cluster shares series and columns.
        self.library: dict[tuple[object, ...], list[Expression]] = {}

    def create_flow(
        self,
        name: str,
        inputs: JsonObject,
        schedule: Flow | None = None,
        calendar: str | None = None,
        start: int | None = None,
        has_param: bool = False,
        summary_rate: float = 0,
        is_costly: bool = False,
    ) -> Flow:
        choose = self.random.choice
        bar = choose([250, 500, 1000, 1000, 2000, 5000])
        flow: Flow = {
            "name": name,
            "inputs": inputs,
            "calendar": calendar,
            "bar": bar,
            "start": start,
            "states": {},
            "window": bar * choose([1, 1, 1, 2, 3] if bar < 2000 else [1]),
            "delay": choose([0, 0, 300, 700, 2500]),
            "params": {"n": choose([2, 5])} if has_param else {},
            "filter": None,
            "is_summary": False,
        }
        flow |= {field: schedule[field] for field in ("bar", "window", "delay")} if schedule else {}
        outputs = [self.create_expression(flow, choose([0, 1, 2, 3])) for _ in range(3)]
        if "main" in inputs and (
            is_costly or (IS_LARGE and not schedule and self.random.random() < 0.35)
        ):  # Costly enough to become a shared column.
            flow |= {"bar": 250, "window": choose([250, 250, 500]), "delay": 300}
            # With few keys, only many bars make it save enough time.
            flow |= {} if IS_LARGE else {"bar": 25, "window": 2000}
            median = [
                "ts",
                "ts_median",
                ["aggregate", "last", "main", ["column", "main", "price"], None],
                120,
                1,
                None,
            ]
            outputs[1] = choose(
                [
                    ["coalesce", median, outputs[1]],
                    ["-", ["first_release", median], outputs[1]],
                    ["lag", median, 2, None],
                ]
            )
        for alias in inputs:  # Every input is read, so that each one bounds the frontier.
            outputs[2] = ["coalesce", outputs[2], self.create_aggregate(flow, alias)]
        if (
            IS_LARGE
            and inputs.get("main", {}).get("dataset") == "ticks"
            and not has_param
            and self.random.random() < 0.35
        ):
            outputs[0] = [
                "long_sum",
                "main",
                ["column", "main", "price"],
                choose([None, ["size", 50]]),
                choose([3000, 15000, 20000]),
            ]
        if has_param:
            operand, parameter = outputs[0], ["constant", "n"]
            outputs[0] = choose(
                [
                    ["ts", "ts_sum", operand, "n", 1, None],
                    ["ts", "ts_max", ["+", operand, parameter], "n", 1, None],
                    ["if", ["cs_top", operand, "n"], ["-", operand, parameter]],
                ]
            )
        if start:
            value = self.create_aggregate(flow, choose(list(inputs)))
            flow["states"] = {
                "total": {
                    "value": value,
                    "idle_bar_count": choose([None, 3, 10]),
                    "is_global": False,
                },
                "overall": {"value": value, "idle_bar_count": None, "is_global": True},
            }
            state = choose(
                [
                    ["state", "total"],
                    ["ts", "ts_max", ["state", "total"], 7, 1, None],
                    ["lag", ["state", "total"], 2, None],
                ]
            )
            outputs[1] = ["-", state, ["state", "overall"]]
        if summary_rate and self.random.random() < summary_rate:
            flow["is_summary"] = True
            outputs = [["cs", "cs_sum", output, None] for output in outputs]
        elif self.random.random() < 0.25:
            flow["filter"] = self.create_condition(flow, 1)
        flow["outputs"] = {f"out{index}": output for index, output in enumerate(outputs)}
        return flow

    def create_staged_flow(self, name: str, dataset: str) -> Flow:
        """The first output adds many lookbacks of up to 80 s over one operand."""
        choose = self.random.choice
        schedule = {"bar": 40 if IS_LARGE else 5, "window": 2000, "delay": choose([0, 300, 2500])}
        flow = self.create_flow(name, {"main": {"dataset": dataset}}, schedule, has_param=True)
        value: Expression = [
            "aggregate",
            choose(["sum", "last", "count", "max"]),
            "main",
            ["column", "main", choose(["price", "size"])],
            choose([None, None, ["size", 50], ["tag", "x"]]),
        ]
        operand = choose(
            [
                value,
                ["lag", value, 7, None],
                ["ffill", value, 4, None],
                ["ts", "ts_sum", value, 3, 1, None],
                ["-", value, ["cs", choose(["cs_sum", "cs_max"]), value, None]],
            ]
        )
        counts = self.random.sample(range(STAGED_BAR_COUNT // 2, STAGED_BAR_COUNT), LOOKBACK_COUNT)
        total = ["lookbacks", operand, [[choose(REDUCTIONS), count] for count in counts]]
        latest = ["latest", "main", ["column", "main", "price"], 20000, None]
        has_param = self.random.random() < 0.3
        return flow | {
            "params": flow["params"] if has_param else {},
            "filter": choose([None, None, ["cs_top", latest, 6]]),
            "outputs": {
                "out0": choose(
                    [
                        total,
                        total,
                        ["-", total, ["cs", "cs_max", total, None]],
                        ["lag", ["first_release", total], 1, None],
                    ]
                ),
                "out1": ["+", latest, ["constant", "n" if has_param else 1]],
                "out2": value,
            },
        }

    def select_column(self, source: JsonObject) -> str:
        names: list[str] = (
            list(source["flow"]["outputs"])
            if "flow" in source
            else self.columns_by_dataset[source["dataset"]]
        )
        return self.random.choice(names)

    def create_aggregate(self, flow: Flow, alias: str) -> Expression:
        choose, source = self.random.choice, flow["inputs"][alias]
        value: Expression = ["column", alias, self.select_column(source)]
        max_age = choose([3000, 8000, 20000, 90000, *[3_000_000] * IS_LARGE])
        if "flow" in source:
            return choose(
                [
                    ["latest", alias, value, choose([8000, 20000]), None],
                    [
                        "ts",
                        "ts_sum",
                        ["aggregate", choose(["sum", "last"]), alias, value, None],
                        14,
                        1,
                        None,
                    ],
                ]
            )
        where = choose([None, None, None, ["size", 50], ["tag", "x"]])
        if source["dataset"] in ("sectors", "ratings") or self.random.random() < 0.2:
            return ["latest", alias, value, max_age, where]
        if self.random.random() < 0.25:
            other = choose([name for name, each in flow["inputs"].items() if "dataset" in each])
            value = [
                "-",
                value,
                ["previous" if other == alias else "asof", other, "price", max_age],
            ]
        return [
            "aggregate",
            choose(["sum", "sum", "last", "first", "count", "max", "min", "median"]),
            alias,
            value,
            where,
        ]

    def create_condition(self, flow: Flow, depth: int) -> Expression:
        value = self.create_expression(flow, depth)
        return self.random.choice(
            [["cs_top", value, self.random.choice([2, 6])], [">", value, ["constant", 40]]]
        )

    def create_expression(self, flow: Flow, depth: int) -> Expression:
        choose = self.random.choice
        signature = (
            bool(flow["calendar"]),
            depth,
            *((alias, each.get("dataset")) for alias, each in flow["inputs"].items()),
        )
        library = self.library.setdefault(signature, [])
        if library and self.random.random() < 0.4:
            return choose(library[-4:])
        if depth <= 0:
            expression = self.create_aggregate(flow, choose(list(flow["inputs"])))
        else:
            value = self.create_expression(flow, depth - 1)
            scope = choose([None, "session"]) if flow["calendar"] else None
            count = choose([2, 3, 6, 12, 40 if flow["bar"] <= 1000 else 8])
            factories: list[Callable[[], Expression]] = [
                lambda: [
                    "ts",
                    choose(REDUCTIONS),
                    value,
                    count,
                    choose([1, 1, 2]),
                    scope,
                ],
                lambda: ["ts", "ts_sum", value, count, 1, scope],
                lambda: ["lag", value, choose([1, 2, count]), scope],
                lambda: ["ffill", value, count, scope],
                lambda: ["first_release", value],
                lambda: [
                    choose(["+", "-", "coalesce"]),
                    value,
                    self.create_expression(flow, depth - 1),
                ],
                lambda: [
                    "-",
                    value,
                    ["cs", choose(["cs_sum", "cs_max", "cs_count"]), value, None],
                ],
                lambda: ["cs", "cs_sum", value, self.create_condition(flow, 0)],
                lambda: ["-", value, ["at_key", value, choose(KEYS[:3])]],
                lambda: ["if", self.create_condition(flow, depth - 1), value],
            ]
            expression = choose(factories)()
        library.append(expression)
        return expression


def render_options(
    alias: str | None = None, where: list[Any] | None = None, scope: str | None = None
) -> str:
    if where:
        return (
            f', where = {alias}.tag == "{where[1]}"'
            if where[0] == "tag"
            else f", where = {alias}.size > {where[1]}"
        )
    return f', scope = "{scope}"' if scope else ""


def render_expression(expression: Expression) -> str:
    render = render_expression
    match expression:
        case ["constant", number]:
            return str(number)
        case ["state", name]:
            return str(name)
        case ["column", alias, column]:
            return f"{alias}.{column}"
        case ["previous" | "asof" as name, alias, column, max_age]:
            return f"{name}({alias}.{column}, {max_age}ms)"
        case ["aggregate", name, alias, value, where]:
            return f"{name}({render(value)}{render_options(alias, where)})"
        case ["latest", alias, value, max_age, where]:
            return f"latest({render(value)}, {max_age}ms{render_options(alias, where)})"
        case ["ts", name, value, count, min_count, scope]:
            return (
                f"{name}({render(value)}, {count}, min_count = "
                f"{min_count}{render_options(scope=scope)})"
            )
        case ["lag", value, count, scope]:  # The oracle computes a lag from the restated history.
            return f"lag(restated({render(value)}), {count}{render_options(scope=scope)})"
        case ["ffill", value, count, scope]:
            return f"ffill({render(value)}, {count}{render_options(scope=scope)})"
        case ["long_sum", alias, value, where, count]:
            return render(
                ["ts", "ts_sum", ["aggregate", "sum", alias, value, where], count, 1, None]
            )
        case ["lookbacks", value, reductions]:
            terms = (render(["ts", name, value, count, 1, None]) for name, count in reductions)
            return f"({' + '.join(terms)})"
        case ["first_release", value]:
            return f"first_release({render(value)})"
        case ["coalesce", left, right]:
            return f"coalesce({render(left)}, {render(right)})"
        case ["cs", name, value, group]:
            return f"{name}({render(value)}{', by = ' + render(group) if group else ''})"
        case ["cs_top", value, count]:
            return f"cs_top({render(value)}, {count})"
        case ["at_key", value, key]:
            return f'at_key({render(value)}, "{key}")'
        case ["if", condition, value]:
            return f"if({render(condition)}, {render(value)}, null)"
        case [operator, left, right]:
            return f"({render(left)} {operator} {render(right)})"
    raise ValueError(f"unknown expression={expression}")


def render_flow(flow: Flow) -> str:
    lines = [f"flow {flow['name']}"]
    for alias, source in flow["inputs"].items():
        keys = (
            " keys [" + ", ".join(f'"{key}"' for key in source["keys"]) + "]"
            if source.get("keys")
            else ""
        )
        view = " as stated" if source.get("generation") == STATED_GENERATION else ""
        lines.append(
            f'input "{source.get("reference") or source["dataset"]}" as {alias}{view}{keys}'
        )
    lines += [f"calendar {flow['calendar']}"] if flow["calendar"] else []
    lines += [f"{field} {flow[field]}ms" for field in ("bar", "window", "delay")]
    lines += [f"start {format_time(flow['start'])[:19]}Z"] if flow["start"] else []
    lines += [f"param {name} = {value}" for name, value in flow["params"].items()]
    for name, state in flow["states"].items():
        value = render_expression(state["value"])
        condition = (
            f" while ts_count({value}, {state['idle_bar_count']}, min_count = 1) > 0"
            if state["idle_bar_count"]
            else ""
        )
        value = f"cs_sum({value})" if state["is_global"] else value
        lines.append(f"state {name} = coalesce(prior({name}), 0) + coalesce({value}, 0){condition}")
    lines += [
        f"output {name} = {render_expression(value)}" for name, value in flow["outputs"].items()
    ]
    lines += [f"filter {render_expression(flow['filter'])}"] if flow["filter"] else []
    return "\n".join(lines) + "\n"


def list_datasets(flow: Flow) -> set[str]:
    return {
        name
        for source in flow["inputs"].values()
        for name in (list_datasets(source["flow"]) if "flow" in source else [source["dataset"]])
    }


def has_calendar(flow: Flow) -> bool:
    return bool(flow["calendar"]) or any(
        has_calendar(source["flow"]) for source in flow["inputs"].values() if "flow" in source
    )


def get_delay(flow: Flow) -> int:
    return int(flow["delay"]) * MILLISECOND
