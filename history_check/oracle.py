"""Computes each window's expected rows and content hash from the versions that clients sent
(docs/language.md).
"""

from __future__ import annotations

import hashlib
import json
import struct
import warnings
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from history_check.flows import KEYS
from history_check.record import MILLISECOND, SECOND
from history_check.types import (
    Expression,
    Flow,
    Version,
)

warnings.simplefilter(
    "ignore", RuntimeWarning
)  # NumPy warns of reductions over only NaN, which is null here.
SORTED_KEYS = sorted(KEYS, key=str.encode)
KEY_CODES = {key: code for code, key in enumerate(SORTED_KEYS)}
KEY_COUNT = len(KEYS)
NULL_BYTES = struct.pack("<Q", 0x7FF8000000000000)
MAX_TIME = 2**63 - 1
Array = NDArray[Any]


def hash_texts(texts: Iterable[str]) -> bytes:
    return hashlib.sha256(
        b"".join(struct.pack("<H", len(text.encode())) + text.encode() for text in texts)
    ).digest()


def hash_window(window_end: int, as_of: int, columns: list[str], rows: list[list[Any]]) -> str:
    """`rows` is a list of [key, value, ...], hashed in the given order as in
    docs/formats/result.md.
    """
    values = (row[index + 1] for index in range(len(columns)) for row in rows)
    content = b"".join(
        NULL_BYTES if value is None else struct.pack("<d", value + 0.0) for value in values
    )
    prefix = (
        struct.pack("<qq", window_end, as_of)
        + hash_texts(columns)
        + hash_texts(row[0] for row in rows)
    )
    return hashlib.sha256(prefix + content).hexdigest()[:20]


def create_nulls(*shape: int) -> Array:
    return np.full(shape, np.nan)


def get_known_time(version: Version) -> int:
    return int(version[5] if len(version) > 5 else version[3])


def stamp_version(version: Version, stamp: int) -> Version:
    """A late version has its visible time as its fourth element, and its known time as a sixth."""
    return [*version[:3], stamp, version[4], version[3]] if version[3] < stamp else version


class Table:
    """`versions` are [key, event_time, record_id, known_time, values or None for a deletion], or
    results of stamp_version, in append order.
    """

    def __init__(self, versions: list[Version]) -> None:
        self.versions = versions = sorted(
            versions,
            key=lambda version: (version[1], version[2], version[0], get_known_time(version)),
        )
        self.codes = np.array([KEY_CODES[version[0]] for version in versions], np.int64)
        self.event_times = np.array([version[1] for version in versions], np.int64)
        self.known_times = np.array(
            [MAX_TIME if version[4] is None else version[3] for version in versions], np.int64
        )
        # A version is hidden from the least visible time of its record's later versions.
        times = [MAX_TIME] * len(versions)
        for index in range(len(versions) - 2, -1, -1):
            if versions[index + 1][:3] == versions[index][:3]:
                times[index] = min(times[index + 1], versions[index + 1][3])
        self.replacement_times = np.array(times, np.int64)
        self.columns: dict[str, Array] = {}

    def get_column(self, name: str) -> Array:
        if name not in self.columns:
            values = ((version[4] or {}).get(name) for version in self.versions)
            self.columns[name] = np.array(
                [
                    np.nan if value is None else value == "x" if name == "tag" else value
                    for value in values
                ],
                float,
            )
        return self.columns[name]

    def select_visible(
        self, start: int, end: int, as_of: int, keys: list[str] | None = None
    ) -> Array:
        low, high = np.searchsorted(self.event_times, [start, end], "right")
        indexes = low + np.flatnonzero(
            (self.known_times[low:high] <= as_of) & (self.replacement_times[low:high] > as_of)
        )
        if keys:
            indexes = indexes[np.isin(self.codes[indexes], [KEY_CODES[key] for key in keys])]
        return np.asarray(indexes)


class Schedule:
    def __init__(self, flow: Flow, calendars: dict[str, list[list[int]]]) -> None:
        self.bar, self.window, self.delay = (
            flow[field] * MILLISECOND for field in ("bar", "window", "delay")
        )
        self.start, self.sessions = flow["start"] or 0, calendars.get(flow["calendar"])
        if self.sessions:
            self.bar_ends, self.window_ends = (
                np.array(
                    [
                        end
                        for start, close in self.sessions
                        for end in [*range(start + step, close, step), close]
                    ]
                )
                for step in (self.bar, self.window)
            )
            self.session_indexes = np.searchsorted(
                [close for _, close in self.sessions], self.bar_ends
            )

    def get_bar_end(self, bar: int) -> int:
        if not self.sessions:
            return int(bar * self.bar)
        return int(self.bar_ends[bar] if bar >= 0 else self.bar_ends[0] - 86400 * SECOND)

    def find_bar(self, time: int) -> int:
        return int(np.searchsorted(self.bar_ends, time)) if self.sessions else -(-time // self.bar)

    def list_window_ends(self, start: int, end: int) -> list[int]:
        start = max(start, self.start)
        if self.sessions:
            low, high = np.searchsorted(self.window_ends, [start, end], "right")
            return list(self.window_ends[low:high].tolist())
        return list(range((start // self.window + 1) * self.window, end + 1, self.window))


class Oracle:
    def __init__(
        self, tables: dict[tuple[str, int], Table], calendars: dict[str, list[list[int]]]
    ) -> None:
        self.tables, self.calendars = tables, calendars
        self.evaluators: dict[str, Evaluator] = {}

    def get_evaluator(self, flow: Flow) -> Evaluator:
        text = json.dumps(flow)
        if text not in self.evaluators:
            self.evaluators[text] = Evaluator(flow, self)
        return self.evaluators[text]


class Evaluator:
    """A value is a matrix of bars by keys, with NaN for null."""

    def __init__(self, flow: Flow, oracle: Oracle) -> None:
        self.flow, self.oracle, self.schedule = flow, oracle, Schedule(flow, oracle.calendars)
        self.windows: dict[int, Array] = {}
        self.releases: dict[int, dict[int, Array]] = {}
        self.states: dict[str, list[Array]] = {name: [] for name in flow["states"]}
        self.upstreams = {
            alias: oracle.get_evaluator(source["flow"])
            for alias, source in flow["inputs"].items()
            if "flow" in source
        }

    def compute_outputs(self, window_end: int) -> Array:
        if window_end not in self.windows:
            bar, as_of = self.schedule.find_bar(window_end), window_end + self.schedule.delay
            values = np.array(
                [
                    self.evaluate_expression(output, bar, bar, as_of)[0]
                    for output in self.flow["outputs"].values()
                ]
            )
            if self.flow["filter"]:
                values[
                    :,
                    np.nan_to_num(self.evaluate_expression(self.flow["filter"], bar, bar, as_of)[0])
                    == 0,
                ] = np.nan
            self.windows[window_end] = values
        return self.windows[window_end]

    def compute_rows(self, window_end: int) -> list[list[Any]]:
        rows = [
            [None if value != value else value for value in row]
            for row in self.compute_outputs(window_end).T.tolist()
        ]
        if self.flow["is_summary"]:
            return [["", *rows[0]]]
        return [
            [key, *row]
            for key, row in zip(SORTED_KEYS, rows, strict=False)
            if any(value is not None for value in row)
        ]

    def hash_rows(
        self, window_end: int, rows: list[list[Any]], columns: Sequence[str] | None = None
    ) -> str:
        """`rows` have all outputs, of which `columns` selects some."""
        names = list(self.flow["outputs"])
        if columns:
            rows = [[row[0], *(row[1 + names.index(name)] for name in columns)] for row in rows]
        return hash_window(
            window_end, window_end + self.schedule.delay, list(columns or names), rows
        )

    def get_number(self, number_or_parameter: int | str) -> int:
        return int(self.flow["params"].get(number_or_parameter, number_or_parameter))

    def get_table(self, alias: str) -> tuple[Table, list[str] | None]:
        source = self.flow["inputs"][alias]
        return self.oracle.tables[source["dataset"], source.get("generation", 0)], source.get(
            "keys"
        )

    def join_records(self, join: Expression, table: Table, indexes: Array, as_of: int) -> Array:
        name, alias, column, max_age = join
        other, keys = self.get_table(alias)
        times, result = table.event_times[indexes], create_nulls(len(indexes))
        if len(indexes):
            candidates = other.select_visible(
                times[0] - max_age * MILLISECOND, times[-1], as_of, keys
            )
            candidates = candidates[~np.isnan(other.get_column(column)[candidates])]
            if len(candidates):
                ranks = np.sort(other.codes[candidates] << 32 | candidates)
                bounds = (
                    indexes
                    if name == "previous"
                    else np.searchsorted(other.event_times, times, "right")
                )
                positions = np.searchsorted(ranks, table.codes[indexes] << 32 | bounds) - 1
                matches = ranks[positions] & 0xFFFFFFFF
                is_match = (positions >= 0) & (other.codes[matches] == table.codes[indexes])
                is_match &= times - other.event_times[matches] < max_age * MILLISECOND
                result[is_match] = other.get_column(column)[matches[is_match]]
        return result

    def read_records(
        self,
        alias: str,
        value: Expression,
        where: list[Any] | None,
        start: int,
        end: int,
        as_of: int,
    ) -> tuple[Array, Array, Array]:
        """Returns the event times, key codes and non-null values in (start, end], by event time and
        record id.
        """
        if alias in self.upstreams:
            upstream = self.upstreams[alias]
            ends = upstream.schedule.list_window_ends(
                start, min(end, as_of - upstream.schedule.delay)
            )
            index = list(upstream.flow["outputs"]).index(value[2])
            values = np.array(
                [upstream.compute_outputs(window_end)[index] for window_end in ends]
            ).ravel()
            times, codes = (
                np.repeat(np.array(ends, np.int64), KEY_COUNT),
                np.tile(np.arange(KEY_COUNT), len(ends)),
            )
        else:
            table, keys = self.get_table(alias)
            indexes = table.select_visible(start, end, as_of, keys)
            if where:
                indexes = indexes[
                    table.get_column(where[0])[indexes] > (0 if where[0] == "tag" else where[1])
                ]
            if value[0] == "column":
                values = table.get_column(value[2])[indexes]
            else:
                values = table.get_column(value[1][2])[indexes] - self.join_records(
                    value[2], table, indexes, as_of
                )
            times, codes = table.event_times[indexes], table.codes[indexes]
        has_value = ~np.isnan(values)
        return times[has_value], codes[has_value], values[has_value]

    def compute_aggregate(
        self,
        name: str,
        alias: str,
        value: Expression,
        where: list[Any] | None,
        first_bar: int,
        last_bar: int,
        as_of: int,
    ) -> Array:
        ends = [self.schedule.get_bar_end(bar) for bar in range(first_bar - 1, last_bar + 1)]
        times, codes, values = self.read_records(alias, value, where, ends[0], ends[-1], as_of)
        cells = (np.searchsorted(ends, times) - 1) * KEY_COUNT + codes
        order = (
            np.lexsort((values, cells))
            if name in ("min", "max", "median")
            else np.argsort(cells, kind="stable")
        )
        cells, starts, counts = np.unique(cells[order], return_index=True, return_counts=True)
        values, result = values[order], create_nulls((len(ends) - 1) * KEY_COUNT)
        if len(cells):
            match name:
                case "sum":
                    result[cells] = np.add.reduceat(values, starts)
                case "count":
                    result[cells] = counts
                case "first" | "min":
                    result[cells] = values[starts]
                case "last" | "max":
                    result[cells] = values[starts + counts - 1]
                case "median":
                    result[cells] = (
                        values[starts + (counts - 1) // 2] + values[starts + counts // 2]
                    ) / 2
        return result.reshape(-1, KEY_COUNT)

    def compute_latest(
        self,
        alias: str,
        value: Expression,
        max_age: int,
        where: list[Any] | None,
        first_bar: int,
        last_bar: int,
        as_of: int,
    ) -> Array:
        ends = np.array([self.schedule.get_bar_end(bar) for bar in range(first_bar, last_bar + 1)])
        result, max_age = create_nulls(len(ends), KEY_COUNT), max_age * MILLISECOND
        if upstream := self.upstreams.get(alias):
            for index, end in enumerate(ends.tolist()):
                for window_end in upstream.schedule.list_window_ends(
                    end - max_age, min(end, as_of - upstream.schedule.delay)
                )[-1:]:
                    result[index] = upstream.compute_outputs(window_end)[
                        list(upstream.flow["outputs"]).index(value[2])
                    ]
            return result
        times, codes, values = self.read_records(
            alias, value, where, ends[0] - max_age, ends[-1], as_of
        )
        if not len(times):
            return result
        newest = np.full(result.shape, -1)
        np.maximum.at(newest, (np.searchsorted(ends, times), codes), np.arange(len(times)))
        newest = np.maximum.accumulate(newest)
        return np.where(
            (newest >= 0) & (times[newest] > ends[:, None] - max_age), values[newest], np.nan
        )

    def compute_release(self, expression: Expression, bar: int) -> Array:
        as_of = self.schedule.get_bar_end(bar) + self.schedule.delay
        return np.asarray(self.evaluate_expression(expression, bar, bar, as_of)[0])

    def compute_state(self, name: str, bar: int) -> Array:
        state, values = self.flow["states"][name], self.states[name]
        first_bar = self.schedule.find_bar(self.flow["start"] + 1)
        while first_bar + len(values) <= bar:
            next_bar, prior = (
                first_bar + len(values),
                values[-1] if values else create_nulls(KEY_COUNT),
            )
            increment = self.compute_release(state["value"], next_bar)
            total = np.nan_to_num(prior) + (
                np.nansum(increment) if state["is_global"] else np.nan_to_num(increment)
            )
            if state["idle_bar_count"]:
                total[
                    np.isnan(
                        self.compute_release(
                            ["ts", "ts_count", state["value"], state["idle_bar_count"], 1, None],
                            next_bar,
                        )
                    )
                ] = np.nan
            elif not state["is_global"]:
                total[np.isnan(prior) & np.isnan(increment)] = np.nan
            values.append(total)
        return values[bar - first_bar] if bar >= first_bar else create_nulls(KEY_COUNT)

    def stack_ages(
        self,
        value: Expression,
        count: int,
        scope: str | None,
        first_bar: int,
        last_bar: int,
        as_of: int,
    ) -> Array:
        """Returns an array of bars by keys by the last `count` bars, oldest first."""
        slide = np.lib.stride_tricks.sliding_window_view
        stack = slide(
            self.evaluate_expression(value, first_bar - count + 1, last_bar, as_of), count, axis=0
        )
        if scope:
            sessions = slide(
                self.schedule.session_indexes[
                    np.arange(first_bar - count + 1, last_bar + 1).clip(0)
                ],
                count,
            )
            stack = np.where((sessions == sessions[:, -1:])[:, None, :], stack, np.nan)
        return stack

    def evaluate_expression(
        self, expression: Expression, first_bar: int, last_bar: int, as_of: int
    ) -> Array:
        if first_bar < 0:
            nulls = create_nulls(min(last_bar + 1, 0) - first_bar, KEY_COUNT)
            return (
                nulls
                if last_bar < 0
                else np.vstack([nulls, self.evaluate_expression(expression, 0, last_bar, as_of)])
            )
        bounds, bars = (first_bar, last_bar, as_of), range(first_bar, last_bar + 1)

        def evaluate(operand: Expression) -> Array:
            return self.evaluate_expression(operand, *bounds)

        def reduce_values(name: str, values: Array, min_count: int) -> Array:
            counts = (~np.isnan(values)).sum(-1)
            result = (
                counts if name.endswith("count") else getattr(np, "nan" + name[3:])(values, axis=-1)
            )
            return np.where(counts >= min_count, result, np.nan)

        match expression:
            case ["constant", number]:
                return np.full((len(bars), KEY_COUNT), float(self.get_number(number)))
            case ["state", name]:
                return np.array([self.compute_state(name, bar) for bar in bars])
            case ["aggregate", name, alias, value, where]:
                return self.compute_aggregate(name, alias, value, where, *bounds)
            case ["long_sum", alias, value, where, count]:
                start, end = map(self.schedule.get_bar_end, (last_bar - count, last_bar))
                _, codes, values = self.read_records(alias, value, where, start, end, as_of)
                return np.where(
                    np.bincount(codes, minlength=KEY_COUNT),
                    np.bincount(codes, values, KEY_COUNT),
                    np.nan,
                )[None]
            case ["latest", alias, value, max_age, where]:
                return self.compute_latest(alias, value, max_age, where, *bounds)
            case ["ts", name, value, count, min_count, scope]:
                return reduce_values(
                    name,
                    self.stack_ages(value, self.get_number(count), scope, *bounds),
                    min_count,
                )
            case ["lookbacks", value, reductions]:
                longest = max(count for _, count in reductions)
                stack = self.stack_ages(value, longest, None, *bounds)
                terms = [reduce_values(name, stack[:, :, -count:], 1) for name, count in reductions]
                return np.asarray(np.sum(terms, axis=0))
            case ["lag", value, count, scope]:
                return self.stack_ages(value, count + 1, scope, *bounds)[:, :, 0]
            case ["ffill", value, count, scope]:
                stack = self.stack_ages(value, count + 1, scope, *bounds)[:, :, ::-1]
                return np.take_along_axis(stack, np.argmax(~np.isnan(stack), -1)[:, :, None], -1)[
                    :, :, 0
                ]
            case ["first_release", value]:
                releases = self.releases.setdefault(id(value), {})
                releases.update(
                    {bar: self.compute_release(value, bar) for bar in bars if bar not in releases}
                )
                return np.array([releases[bar] for bar in bars])
            case ["cs", name, value, None]:
                return np.repeat(reduce_values(name, evaluate(value), 1)[:, None], KEY_COUNT, 1)
            case ["cs", name, value, group]:
                values, groups, result = (
                    evaluate(value),
                    evaluate(group),
                    create_nulls(len(bars), KEY_COUNT),
                )
                for label in (0, 1):
                    result = np.where(
                        groups == label,
                        reduce_values(name, np.where(groups == label, values, np.nan), 1)[:, None],
                        result,
                    )
                return result
            case ["cs_top", value, count]:
                values = evaluate(value)
                ranks = np.argsort(np.argsort(-values, kind="stable"))
                return np.where(np.isnan(values), np.nan, ranks < self.get_number(count))
            case ["at_key", value, key]:
                return np.repeat(evaluate(value)[:, KEY_CODES[key], None], KEY_COUNT, 1)
            case ["if", condition, value]:
                return np.where(np.nan_to_num(evaluate(condition)) != 0, evaluate(value), np.nan)
        left, right = evaluate(expression[1]), evaluate(expression[2])
        match expression[0]:
            case "+":
                return left + right
            case "-":
                return left - right
            case ">":
                return np.where(np.isnan(left + right), np.nan, left > right)
            case "coalesce":
                return np.where(np.isnan(left), right, left)
        raise ValueError(f"unknown expression={expression}")
