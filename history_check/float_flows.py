"""Generates flows of floats with long lookbacks and windows of many bars, for comparison.py."""

from collections.abc import Callable
from random import Random

from history_check.market import CALENDAR, Market

LOOKBACKS = [2, 7, 33, 64, 65, 130, 252, 390, 513, 600, 1024, 1500, 2500, 4000]
WINDOW_BAR_COUNTS = [1, 1, 2, 3, 7, 30, 30, 100, 100, 240, 390, 700]
DEFINITIONS = [
    "let close = last(t.price)",
    "let volume = sum(t.size)",
    "let ret = close / lag(restated(ffill(close, 3)), 1) - 1",
    "let sector = latest(t.sector, 400d)",
    "let adjusted = first(t.price) / adjustment_factor(s.ratio)",
]
LEAVES = [
    *["close", "ret"] * 2,
    "volume",
    "(adjusted / lag(restated(adjusted), 1))",
    "count(t.size)",
    "ffill(close, 20)",
    "first_release(close)",
    "latest(t.price, 2h)",
    "latest(t.size, 40h)",
    "log(max(t.price))",
    "mean(t.price - previous(t.price, 3h))",
    "min(t.size, where = t.price > 120)",
    "std(t.price)",
    "sum(t.price * t.size)",
]
GROUPS = ["sector", "sector", "floor(volume / 20)", "key_part(1)", "[sector, key_part(1)]"]
REDUCTIONS = "sum sum mean min max count var std skew kurtosis median rank argmax decay_linear"
STATISTICS = "mean mean sum sum max min std count median"
SWEPT_EXPRESSIONS = [
    "ts_mean({}, n, min_count = 1)",
    "lag(restated({}), n)",
    "if(cs_top(latest(t.size, 40h), n), {}, null)",
    "lag(first_release(cs_top({}, n)), 1) * ret",
    "ts_sum(first_release(cs_rank({})), n, min_count = 1)",
]


class FloatFlow:
    """One random flow. With `has_param`, only its last output depends on the param n."""

    def __init__(self, generator: Random, market: Market, has_param: bool) -> None:
        self.random, self.market = generator, market
        self.has_calendar = generator.random() < 0.5
        self.has_stages = generator.random() < (0.15 if has_param else 0.45)
        self.subexpressions: list[str] = []
        bar_minutes = generator.choice([1, 1, 1, 5])
        self.lookbacks = [n for n in LOOKBACKS if n * bar_minutes < market.minute_count * 0.6]
        max_minutes = min(1440, market.minute_count / 3)
        counts = [n for n in WINDOW_BAR_COUNTS if n * bar_minutes < max_minutes]
        # A joint sweep stores the history of common expressions only if a window is one bar.
        self.window_minutes = bar_minutes * generator.choice(counts + [1] * 10 * has_param)
        lines = [
            f"input {market.name} as t",
            f"input {market.name}_splits as s",
            *[f"calendar {CALENDAR}"] * self.has_calendar,
            f"bar {bar_minutes}m",
            f"window {self.window_minutes}m",
            f"delay {generator.choice(['0s', '1s', '90s', '10m'])}",
            *DEFINITIONS,
        ]
        outputs = self.create_staged_outputs(lines) if self.has_stages else self.create_outputs()
        if has_param:
            lines.append("param n = 5")
            x = generator.choice([outputs[0], self.create_expression(2)])
            outputs.append(generator.choice(SWEPT_EXPRESSIONS).format(x))
        # The runs of a summary flow's sweep are evaluated jointly.
        if generator.random() < (0.6 if has_param else 0.05):
            outputs = [f"cs_mean({output})" for output in outputs]
        elif generator.random() < 0.15:
            lines.append("filter latest(t.size, 1d) > 20")
        lines += [f"output out{index} = {output}" for index, output in enumerate(outputs)]
        self.text = "\n".join(lines) + "\n"

    def create_outputs(self) -> list[str]:
        values = [
            self.create_expression(self.random.choice([1, 1, 2, 3]))
            for _ in range(self.random.randint(1, 4))
        ]
        return [self.random.choice([value, self.create_lookback(value)]) for value in values]

    def create_staged_outputs(self, lines: list[str]) -> list[str]:
        """Adds to `lines` many lookbacks over one operand, which select the staged executor."""
        choose = self.random.choice
        terms = [f"coalesce({self.create_lookback('x')}, volume)" for _ in range(choose([24, 40]))]
        lines += [
            f"let x = {self.create_expression(choose([0, 1, 1, 2]))}",
            f"let total = {' + '.join(terms)}",
        ]
        return [choose(["total", "total", "cs_rank(total)", "lag(first_release(total), 2)"])]

    def create_lookback(self, x: str) -> str:
        choose = self.random.choice
        count, scope = choose(self.lookbacks), ""
        if self.has_calendar and self.random.random() < 0.25:
            scope = ', scope = "session"'
        elif self.has_calendar and self.random.random() < 0.1:
            count, scope = choose([2, 4]), ', scope = "time_of_day"'
        options = f"min_count = {choose([1, 2])}{scope}"
        # Stages need several lookbacks for each aggregate, and compute no panel.
        leaf = "volume" if self.has_stages else choose(LEAVES)
        forecasts = ["ts"] if self.has_stages else ["ts", "panel"]
        other = choose([leaf, "cs_mean(ret)", "cs_mean(close, by = sector)"])
        regressor = leaf if self.has_stages else choose([leaf, "first_release(cs_rank(close))"])
        fit = choose(
            ["", ", horizon = 3", ", weight = restated(volume)"]
            + [', refit = "session"'] * self.has_calendar
        )
        return choose(
            [
                *(f"ts_{name}({x}, {count}, {options})" for name in REDUCTIONS.split()),
                *(
                    f"ts_{name}({x}, {other}, {count}, {options})"
                    for name in ("cov", "corr", "beta")
                ),
                *(f"{name}(restated({x}), {count}{scope})" for name in ("ffill", "lag", "diff")),
                *(
                    f"{name}_forecast({x}, [restated({regressor})], {count}, min_count = 2{fit})"
                    for name in forecasts
                ),
                f"ts_quantile({x}, {count}, 0.3, {options})",
                f"ts_ewma({x}, {count}, 30, {options})",
            ]
        )

    def create_expression(self, depth: int) -> str:
        choose = self.random.choice
        leaf = choose(LEAVES)
        if depth == 0:
            return leaf
        if self.subexpressions and self.random.random() < 0.15:
            return choose(self.subexpressions)
        x = self.create_expression(depth - 1)
        by = choose(["", f", by = {choose(GROUPS)}"])
        other_key = choose(['"B:1"', "latest(t.peer, 400d)"])
        factories: list[Callable[[], str]] = [
            *[lambda: self.create_lookback(x)] * 5,
            *[lambda: f"({leaf} + cs_{choose(STATISTICS.split())}({x}{by}))"] * 3,
            lambda: (
                f"({x} {choose('+-*/')} {self.create_expression(self.random.randrange(depth))})"
            ),
            lambda: f"if({leaf} > {choose([0, 20, 125])}, {x}, {choose(['null', 'close'])})",
            lambda: f"if(cs_top(ffill(volume, 30), {2 + self.market.key_count // 5}), {x}, null)",
            lambda: f"coalesce({x}, {leaf})",
            lambda: f"cs_{choose(['rank', 'rank', 'zscore', 'demean'])}({x}{by})",
            lambda: f"cs_top({x}, {choose([1, 5, 30])}{by})",
            lambda: f"cs_residual({x}, [volume]{choose([by, ', fixed_effects = sector'])})",
            lambda: f"({x} * cs_slope(close, [volume], 1{by}))",
            lambda: f"first_release({x})",
            lambda: f"first_release(cs_rank({x}))",
            lambda: f"(close - at_key({x}, {other_key}))",
            lambda: f"({x} + bar_index() / 1000)",
        ]
        self.subexpressions.append(expression := choose(factories)())
        return expression
