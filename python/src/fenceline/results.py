"""Reads published windows and stored records."""

from collections.abc import Callable, Iterator, Sequence
from datetime import timedelta
from functools import cache
from typing import TYPE_CHECKING

import pyarrow as pa

from fenceline.encoding import Json, Time, build_path, format_duration, list_names
from fenceline.errors import InvalidRequestError
from fenceline.frames import Rows, convert_to_polars
from fenceline.latest_view import LatestWindowView
from fenceline.report import SignalReport, SignalRows, create_report
from fenceline.row_filters import RowFilters, fetch_row_filters
from fenceline.subscription import Window, open_subscription
from fenceline.transport import Request, Transport

if TYPE_CHECKING:
    import polars as pl

_READ_TIMEOUT_SECONDS = 60
_COMPUTE_TIMEOUT_SECONDS = 300
# A gateway computes a whole preview before it sends the first byte of a download.
_PREVIEW_TIMEOUT_SECONDS = 3_600


class Download(Rows):
    """Rows that each conversion fetches from the cluster."""

    def __init__(self, transport: Transport, path: str, query: Json, timeout_seconds: float):
        self._transport = transport
        self._request = Request(path, query | {"format": "arrow"}, None, timeout_seconds)

    def to_arrow(self) -> pa.Table:
        return self._transport.fetch_table(self._request)

    def to_polars(self) -> "pl.DataFrame":
        return self._transport.fetch_batches(self._request, convert_to_polars)


class Results(Rows):
    """The published windows of a run, or of a flow named `[OWNER:]NAME@VERSION`.

    Tables have the columns `window_end`, `as_of`, `key` and then the flow's outputs.
    """

    def __init__(self, transport: Transport, source: str, *, is_preview: bool = False) -> None:
        self._transport = transport
        self._source = source
        self._timeout_seconds = _PREVIEW_TIMEOUT_SECONDS if is_preview else _READ_TIMEOUT_SECONDS

    @property
    def source(self) -> str:
        """The run id, or the flow's version or alias."""
        return self._source

    def to_arrow(self) -> pa.Table:
        return self.select_rows().to_arrow()

    def to_polars(self) -> "pl.DataFrame":
        return self.select_rows().to_polars()

    def select_rows(
        self,
        *,
        keys: Sequence[str] | None = None,
        columns: Sequence[str] | None = None,
        start: Time | None = None,
        end: Time | None = None,
        latest_window_count: int | None = None,
    ) -> Rows:
        """Select the rows of `keys` and the outputs `columns` in the windows in (start, end].

        `latest_window_count` keeps only so many windows, up to the newest published one.
        """
        query = _select_cells(keys, columns)
        query |= {"from": start, "to": end, "latest_window_count": latest_window_count}
        path = build_path("results", self._source)
        return Download(self._transport, path, query, self._timeout_seconds)

    def create_parquet_url(
        self,
        *,
        start: Time | None = None,
        end: Time | None = None,
        include_params: bool = False,
        valid_for: timedelta | None = None,
    ) -> str:
        """Return the URL of a Parquet file of the windows in (start, end] that are published now.

        Polars and DuckDB fetch only the parts that a query needs. Anyone who has the URL can read
        it for `valid_for`, by default a day. `include_params` adds the columns `run_id` and
        `param_NAME` to a run's rows.
        """
        query = {
            "from": start,
            "to": end,
            "include_params": include_params,
            "valid_for": format_duration(valid_for),
        }
        path = build_path("results", self._source, "parquet-url")
        return self._transport.fetch_file_url(Request(path, query, None, _COMPUTE_TIMEOUT_SECONDS))

    def subscribe_results(
        self,
        *,
        keys: Sequence[str] | None = None,
        columns: Sequence[str] | None = None,
        after: Time | None = None,
        end: Time | None = None,
    ) -> Iterator[Window]:
        """Yield each window that ends in (after, end] once and in order, until the run ends."""
        query = _select_cells(keys, columns) | {"after": after, "to": end}
        return open_subscription(self._transport, self._source, query)

    def open_latest_view(
        self, *, keys: Sequence[str] | None = None, columns: Sequence[str] | None = None
    ) -> LatestWindowView:
        """Keep the newest published window in this process, until the view is closed."""
        return LatestWindowView(self._transport, self._source, _select_cells(keys, columns))

    def get_hashes(self) -> dict[str, str]:
        """Return each window's content hash by its end."""
        path = build_path("results", self._source, "hashes")
        text = self._transport.fetch_text(Request(path, {}, None, self._timeout_seconds))
        return dict(line.split() for line in text.splitlines())

    def explain_value(
        self,
        window_end: Time,
        key: str | None = None,
        column: str | None = None,
        *,
        limit: int | None = None,
    ) -> Json:
        """Return a value's provenance. `limit` bounds each list of input versions."""
        query = {"window_end": window_end, "key": key, "column": column, "limit": limit}
        return self._fetch_report("explain", query)

    def measure_drift(
        self, *, start: Time | None = None, end: Time | None = None, limit: int | None = None
    ) -> Json:
        """Compare up to `limit` published windows with hindsight. Publishes nothing."""
        return self._fetch_report("drift", {"from": start, "to": end, "limit": limit})

    def plot_report(
        self,
        signal: str,
        returns: str,
        *,
        lag: int | None = None,
        cost: float = 0.0005,
        quantile_count: int = 5,
    ) -> SignalReport:
        """Plot the rank IC, quantile returns, turnover and profit of the output `signal`.

        The output `returns` is each key's return over the window itself. By default a signal
        trades at the first later window's end that is not before its `as_of`, and earns the next
        window's return. With `lag`, it earns the return that many windows after its own. `cost` is
        the fraction of traded value that is lost.
        """
        return create_report(
            fetch_signal_rows(self, returns),
            signal,
            returns,
            lag=lag,
            cost=cost,
            quantile_count=quantile_count,
        )

    def _fetch_report(self, name: str, query: Json) -> Json:
        path = build_path("results", self._source, name)
        return self._transport.fetch_json(Request(path, query, None, _COMPUTE_TIMEOUT_SECONDS))


def fetch_filters(results: Results, output: str | None = None) -> RowFilters:
    return fetch_row_filters(results._transport, results.source, output)


def fetch_signal_rows(
    results: Results, returns: str, columns: Sequence[str] | None = None
) -> SignalRows:
    filters = fetch_filters(results, returns)
    # These precede the rows, so that a window that is published in between does not seem empty.
    window_ends = list(results.get_hashes()) if filters.has_any else []
    rows = results.select_rows(columns=columns).to_pandas()
    return SignalRows(rows, filters, window_ends, _create_record_test(results._transport, filters))


def _create_record_test(transport: Transport, filters: RowFilters) -> Callable[[str, str], bool]:
    """Return the function `SignalRows.has_records` for the datasets of `filters`."""

    @cache
    def fetch_frontier(dataset: str) -> Time | None:
        return transport.fetch_json(Request(build_path("datasets", dataset))).get("frontier")

    def has_records(dataset: str, keys: Sequence[str], start: str, end: str) -> bool:
        query = {"as_of": fetch_frontier(dataset), "from": start, "to": end, "key": list(keys)}
        path = build_path("datasets", dataset, "records")
        download = Download(transport, path, query, _COMPUTE_TIMEOUT_SECONDS)
        # A dataset without a frontier cannot be read, so it may have records.
        return query["as_of"] is None or download.to_arrow().num_rows > 0

    return lambda start, end: any(has_records(*each, start, end) for each in filters.datasets)


def _select_cells(keys: Sequence[str] | None, columns: Sequence[str] | None) -> Json:
    return {"key": list_keys(keys), "column": list_keys(columns, "columns")}


def list_keys(keys: Sequence[str] | None, parameter: str = "keys") -> list[str]:
    """Refuse an empty selection, which the HTTP API would read as all keys or columns."""
    if keys is None:
        return []
    if not (names := list_names(keys)):
        raise InvalidRequestError(
            "INVALID_ARGUMENT", f"{parameter} is empty; pass None for all {parameter}"
        )
    if any(name is None for name in names):
        raise InvalidRequestError(
            "INVALID_ARGUMENT", f"{parameter} contains None; expected strings"
        )
    return names
