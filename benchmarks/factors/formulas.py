"""The benchmark's formulas as expression trees, which each engine's adapter translates.

They follow Kakushadze's "101 Formulaic Alphas" and the rolling part of Qlib's Alpha158.
"""

from __future__ import annotations

import operator
from collections.abc import Callable
from dataclasses import dataclass
from functools import reduce

PRICE_COLUMNS = ["open", "high", "low", "close", "volume"]
BINARY_OPERATORS = {"+": operator.add, "-": operator.sub, "*": operator.mul, "/": operator.truediv}
ROLLING_BAR_COUNTS = [5, 10, 20, 30, 60]


@dataclass(frozen=True)
class Node:
    """A call, or without arguments a column."""

    name: str
    arguments: tuple[Node | float, ...] = ()

    def __add__(self, other: Node | float) -> Node:
        return Node("+", (self, other))

    def __sub__(self, other: Node | float) -> Node:
        return Node("-", (self, other))

    def __mul__(self, other: Node | float) -> Node:
        return Node("*", (self, other))

    def __truediv__(self, other: Node | float) -> Node:
        return Node("/", (self, other))

    def __rsub__(self, other: float) -> Node:
        return Node("-", (other, self))

    def __neg__(self) -> Node:
        return self * -1.0


Outputs = dict[str, Node]


def define_operator(name: str) -> Callable[..., Node]:
    return lambda *arguments: Node(name, arguments)


lag = define_operator("lag")
log = define_operator("log")
sign = define_operator("sign")
absolute = define_operator("abs")
greatest = define_operator("greatest")
cs_rank = define_operator("cs_rank")
sector_demean = define_operator("sector_demean")
ts_sum = define_operator("ts_sum")
ts_mean = define_operator("ts_mean")
ts_std = define_operator("ts_std")
ts_min = define_operator("ts_min")
ts_max = define_operator("ts_max")
ts_rank = define_operator("ts_rank")
ts_cov = define_operator("ts_cov")
ts_corr = define_operator("ts_corr")
ts_slope = define_operator("ts_slope")
ts_r_squared = define_operator("ts_r_squared")
open_price, high, low, close, volume = map(Node, PRICE_COLUMNS)
returns = close / lag(close, 1) - 1.0


def diff(x: Node, bar_count: int) -> Node:
    return x - lag(x, bar_count)


def build_reversal() -> Outputs:
    return {"reversal": sector_demean(cs_rank(-ts_sum(returns, 5) / ts_std(returns, 20)))}


def build_alpha101() -> Outputs:
    product = ts_sum(open_price, 5) * ts_sum(returns, 5)
    return {
        "alpha002": -ts_corr(
            cs_rank(diff(log(volume), 2)), cs_rank((close - open_price) / open_price), 6
        ),
        "alpha003": -ts_corr(cs_rank(open_price), cs_rank(volume), 10),
        "alpha004": -ts_rank(cs_rank(low), 9),
        "alpha006": -ts_corr(open_price, volume, 10),
        "alpha008": -cs_rank(product - lag(product, 10)),
        "alpha012": sign(diff(volume, 1)) * -diff(close, 1),
        "alpha014": -cs_rank(diff(returns, 3)) * ts_corr(open_price, volume, 10),
        "alpha016": -cs_rank(ts_cov(cs_rank(high), cs_rank(volume), 5)),
        "alpha022": -diff(ts_corr(high, volume, 5), 5) * cs_rank(ts_std(close, 20)),
        "alpha035": ts_rank(volume, 32)
        * (1.0 - ts_rank(close + high - low, 16))
        * (1.0 - ts_rank(returns, 32)),
        "alpha040": -cs_rank(ts_std(high, 10)) * ts_corr(high, volume, 10),
        "alpha044": -ts_corr(high, cs_rank(volume), 5),
    }


def build_rolling() -> Outputs:
    """Return 13 rolling feature families over 5 window lengths."""
    change = diff(close, 1)
    weighted_change = absolute(returns) * volume
    features: Outputs = {}
    for n in ROLLING_BAR_COUNTS:
        families = {
            "roc": lag(close, n) / close,
            "ma": ts_mean(close, n) / close,
            "std": ts_std(close, n) / close,
            "beta": ts_slope(close, n) / close,
            "rsqr": ts_r_squared(close, n),
            "max": ts_max(high, n) / close,
            "min": ts_min(low, n) / close,
            "rank": ts_rank(close, n),
            "rsv": (close - ts_min(low, n)) / (ts_max(high, n) - ts_min(low, n) + 1e-12),
            "corr": ts_corr(close, log(volume + 1.0), n),
            "sump": ts_sum(greatest(change, 0.0), n) / (ts_sum(absolute(change), n) + 1e-12),
            "vstd": ts_std(volume, n) / (volume + 1e-12),
            "wvma": ts_std(weighted_change, n) / (ts_mean(weighted_change, n) + 1e-12),
        }
        features |= {f"{name}{n}": node for name, node in families.items()}
    return features


WORKLOADS = {
    "reversal": build_reversal(),
    "alpha101": build_alpha101(),
    # One output needs all the features, so that the result's size does not dominate.
    "rolling_sum": {"total": reduce(operator.add, build_rolling().values())},
}
