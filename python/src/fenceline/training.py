"""Training sets whose labels were known at a stated time."""

import bisect
import json
import warnings
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from typing import TYPE_CHECKING, Any, Self, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from fenceline.encoding import Time, list_names
from fenceline.errors import InvalidRequestError
from fenceline.frames import Rows
from fenceline.results import Results, fetch_filters

if TYPE_CHECKING:
    import pandas as pd

Labels: TypeAlias = str | tuple[Results | str, str]
"""An output of the features' own flow, or other results and one of their outputs."""

_TIME_TYPE = pa.timestamp("ns", "UTC")
_ROW_COLUMNS = ["window_end", "as_of", "key"]
_LABEL_COLUMNS = ["label", "label_window_end", "label_as_of"]


@dataclass(frozen=True)
class TrainingReceipt:
    """What a training set contains. No row of it was known after `as_of`."""

    as_of: str
    features: str
    feature_names: list[str]
    labels: str
    label_name: str
    horizon: int
    row_count: int

    def to_json(self) -> str:
        return json.dumps(asdict(self))

    @classmethod
    def from_json(cls, text: str) -> Self:
        return cls(**json.loads(text))


class TrainingSet(Rows):
    """Rows of features with their `label`, `label_window_end` and `label_as_of`, oldest first."""

    def __init__(self, table: pa.Table, receipt: TrainingReceipt) -> None:
        self._table = table
        self.receipt = receipt

    def __repr__(self) -> str:
        return f"<TrainingSet of {self.receipt.row_count} rows known by {self.receipt.as_of}>"

    def to_arrow(self) -> pa.Table:
        return self._table

    @property
    def features(self) -> "pd.DataFrame":
        return self._table.select(self.receipt.feature_names).to_pandas()

    @property
    def labels(self) -> "pd.Series[float]":
        return self._table["label"].to_pandas()


class LabeledRows:
    """Features and their labels up to one time, from which earlier training sets are selected."""

    def __init__(
        self,
        features: Results,
        labels: tuple[Results, str],
        horizon: int,
        *,
        columns: Sequence[str] | None,
        start: Time | None,
        end: Time,
    ) -> None:
        if not isinstance(horizon, int) or horizon < 1:
            raise _create_error(f"horizon={horizon!r} must be a positive number of windows")
        label_results, label_name = labels
        rows = features.select_rows(columns=columns, start=start, end=end).to_arrow()
        names = rows.column_names[len(_ROW_COLUMNS) :] if columns is None else list_names(columns)
        if columns is None and features.source == label_results.source:
            names = [name for name in names if name != label_name]
        if not names or set(names) & set(_LABEL_COLUMNS):
            raise _create_error(
                f"The features are {names}. Pass columns= with at least one output,"
                f" and none of the names {_LABEL_COLUMNS}"
            )
        label_rows = label_results.select_rows(columns=[label_name], start=start, end=end)
        # The rows alone would omit a window that has none.
        window_ends = sorted(parse_time(window_end) for window_end in label_results.get_hashes())
        last_index = bisect.bisect_right(window_ends, parse_time(end))
        label_ends = _find_label_ends(rows, window_ends[:last_index], horizon)
        self._table = _join_labels(
            rows.select(_ROW_COLUMNS + names), label_ends, label_rows.to_arrow(), label_results
        )
        self._receipt_fields: dict[str, Any] = {
            "features": features.source,
            "feature_names": names,
            "labels": label_results.source,
            "label_name": label_name,
            "horizon": horizon,
        }

    def select_training_set(self, as_of: Time, after_nanos: int | None = None) -> TrainingSet:
        """Keep the rows that were known by `as_of`, of the windows that end after `after_nanos`."""
        as_of_nanos = parse_time(as_of)
        limit = pa.scalar(as_of_nanos, _TIME_TYPE)
        condition = (pc.field("as_of") <= limit) & (pc.field("label_as_of") <= limit)
        if after_nanos is not None:
            condition &= pc.field("window_end") > pa.scalar(after_nanos, _TIME_TYPE)
        table = self._table.filter(condition)
        if table.num_rows == 0:
            raise _create_error(
                f"No row had both its features and its label by as_of={format_time(as_of_nanos)}."
                " Pass a later time, and check that the flows have common keys"
            )
        receipt = TrainingReceipt(
            as_of=format_time(as_of_nanos), row_count=table.num_rows, **self._receipt_fields
        )
        return TrainingSet(table, receipt)


def resolve_known_time(known_time: Time | None, trained_on: TrainingReceipt | None) -> Time:
    """Return a model's known time, which must not precede that of its training set."""
    if trained_on is None:
        if known_time is None:
            raise _create_error("Pass trained_on= with a training set's receipt, or known_time=")
        return known_time
    if known_time is None:
        return trained_on.as_of
    # A known time that is only a date means the end of that day.
    day_nanos = 0 if ":" in str(known_time) else 86_400 * 10**9 - 1
    if parse_time(known_time) + day_nanos < parse_time(trained_on.as_of):
        raise _create_error(
            f"known_time={known_time} precedes the training set's as_of={trained_on.as_of},"
            " so a backtest would look ahead. Omit known_time, or train on an earlier set"
        )
    return known_time


def parse_time(time: Time) -> int:
    """Return the nanoseconds since the Unix epoch. A date is its midnight in UTC."""
    text = time if isinstance(time, str) else time.isoformat()
    try:
        timestamp = pa.scalar(text if ":" in text else f"{text}T00:00Z").cast(_TIME_TYPE)
    except pa.ArrowInvalid as error:
        raise _create_error(
            f"Invalid time {text!r}: expected a date, or a time with an offset"
        ) from error
    return int(timestamp.value)


def format_time(nanos: int) -> str:
    text = pc.strftime(pa.scalar(nanos, _TIME_TYPE), "%Y-%m-%dT%H:%M:%SZ").as_py()
    return str(text).replace(".000000000", "")


def _find_label_ends(features: pa.Table, label_window_ends: list[int], horizon: int) -> pa.Array:
    """Return the end of each row's label window. Refuse one that begins before the row's as_of."""
    times = features.group_by("window_end").aggregate([("as_of", "max")])
    window_ends, as_of_times = (
        times[name].cast(_TIME_TYPE).cast(pa.int64()).to_pylist()
        for name in ("window_end", "as_of_max")
    )
    label_ends: list[int | None] = []
    min_horizon = 1
    for window_end, as_of in zip(window_ends, as_of_times, strict=True):
        next_index = bisect.bisect_right(label_window_ends, window_end)
        index = next_index + horizon - 1
        # Before the labels' first window, it is unknown how many windows lie in between.
        is_covered = next_index > 0 and index < len(label_window_ends)
        label_ends.append(label_window_ends[index] if is_covered else None)
        if is_covered:
            min_index = bisect.bisect_left(label_window_ends, as_of) + 1
            min_horizon = max(min_horizon, min_index - next_index + 1)
    if horizon < min_horizon:
        raise _create_error(
            f"With horizon={horizon}, a label's window begins before its features were known, so"
            f" the features can contain a part of the label. Pass horizon={min_horizon} or more"
        )
    indices = pc.index_in(features["window_end"], times["window_end"].combine_chunks())
    return pa.array(label_ends, _TIME_TYPE).take(indices)


def _join_labels(
    features: pa.Table, label_ends: pa.Array, labels: pa.Table, label_results: Results
) -> pa.Table:
    # Joining only the row numbers spares copies of the features.
    row_numbers = pc.cumulative_sum(pa.repeat(1, features.num_rows), start=-1)
    rows = pa.table({"row": row_numbers, "label_window_end": label_ends, "key": features["key"]})
    labels = labels.rename_columns(["label_window_end", "label_as_of", "key", "label"])
    matches = rows.join(labels, ["label_window_end", "key"], join_type="left outer")
    unlabeled = matches.filter(
        pc.field("label_window_end").is_valid()
        & pc.field("label").is_null()
        & pc.field("key").isin(pc.unique(labels["key"]))
    )
    if unlabeled.num_rows > 0:
        _check_filters(unlabeled, label_results)
    matches = matches.filter(pc.field("label").is_valid()).sort_by("row")
    table = features.take(matches["row"])
    for name in _LABEL_COLUMNS:
        table = table.append_column(name, matches[name])
    return table


def _check_filters(unlabeled: pa.Table, label_results: Results) -> None:
    """Refuse the rows `unlabeled` if a filter can have removed their labels."""
    filters = fetch_filters(label_results)
    omitted = unlabeled.filter(pc.field("label_as_of").is_null())
    if omitted.num_rows > 0 and filters.removes_rows:
        raise _create_error(
            f"{_describe_rows(omitted)} have no row in their label's window. A filter of the"
            " labels' flow or of its input flows can remove a key because of its label, which"
            " biases the others. Pass labels=(run, output) of a flow without a filter, which"
            " computes the label from a dataset"
        )
    if filters.has_filtered_input:
        warnings.warn(
            f"{_describe_rows(unlabeled)} have no label, and are omitted. If the label comes from"
            " an input flow, that flow's filter can remove a key because of its label, which biases"
            " the others. Compute the label from a dataset",
            stacklevel=6,
        )


def _describe_rows(rows: pa.Table) -> str:
    return f"{rows.num_rows} rows of features, one of key {rows['key'][0].as_py()!r},"


def _create_error(message: str) -> InvalidRequestError:
    return InvalidRequestError("INVALID_ARGUMENT", message)
