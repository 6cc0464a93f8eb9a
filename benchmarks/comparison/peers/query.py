"""Query parameters and constants that all implementations share."""

from dataclasses import dataclass
from pathlib import Path

import pyarrow.parquet as pq

BAR_DURATIONS_NS = {"intraday": 60 * 10**9, "daily": 86_400 * 10**9}
DEFAULT_LOOKBACKS = {"intraday": 30, "daily": 20}
MIN_COUNTS = {"intraday": 10, "daily": 5}
OUTPUT_NAMES = {
    "intraday": ["vwap_gap", "volatility", "momentum"],
    "daily": ["volatility", "illiquidity", "price_range"],
}
MAX_TIE_COUNT = 65_536
UNBOUNDED_WINDOW = 2**31 - 1
# A sum of squared returns below this value is rounding residue: one cent on a price of 10,000 gives
# 1e-12.
ZERO_SQUARE_SUM = 1e-14


@dataclass(frozen=True)
class Query:
    """One flow with parameter n = lookback, over the windows first_bar to last_bar inclusive."""

    flow: str
    lookback: int
    bar_duration: int
    first_bar: int
    last_bar: int


def build_query(flow: str, input_path: Path, lookback: int | None) -> Query:
    """Return a Query whose windows span the event_time statistics of input_path."""
    metadata = pq.read_metadata(input_path)
    column_index = metadata.schema.names.index("event_time")
    statistics = [
        metadata.row_group(index).column(column_index).statistics
        for index in range(metadata.num_row_groups)
    ]
    bar_duration = BAR_DURATIONS_NS[flow]
    first_bar = -(-min(entry.min_raw for entry in statistics) // bar_duration)
    last_bar = -(-max(entry.max_raw for entry in statistics) // bar_duration)
    return Query(flow, lookback or DEFAULT_LOOKBACKS[flow], bar_duration, first_bar, last_bar)
