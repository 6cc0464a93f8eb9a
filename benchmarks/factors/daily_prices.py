"""Seeded, dense daily prices. Bars are consecutive days without a calendar."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from formulas import PRICE_COLUMNS

WARM_UP_DAY_COUNT = 64
WINDOW_COUNT = 1260
DAY_COUNT = WARM_UP_DAY_COUNT + WINDOW_COUNT
SECTOR_COUNT = 11
BAR_ENDS = np.datetime64("2019-01-02", "us") + np.arange(DAY_COUNT) * np.timedelta64(1, "D")

Prices = dict[str, NDArray[np.float64]]


def generate_prices(key_count: int) -> Prices:
    """Return {column: array[day, key]}, with prices in cents and integer volumes."""
    random = np.random.default_rng(1)
    shape = (DAY_COUNT, key_count)
    close = np.exp(
        random.normal(4.5, 0.6, key_count) + random.normal(0, 0.02, shape).cumsum(axis=0)
    )
    open_price = close * np.exp(random.normal(0, 0.01, shape))
    high = np.maximum(open_price, close) * np.exp(np.abs(random.normal(0, 0.005, shape)))
    low = np.minimum(open_price, close) * np.exp(-np.abs(random.normal(0, 0.005, shape)))
    prices = dict(
        zip(
            PRICE_COLUMNS[:4], (np.round(x, 2) for x in (open_price, high, low, close)), strict=True
        )
    )
    prices["volume"] = np.round(
        np.exp(random.normal(13, 1, key_count) + random.normal(0, 0.5, shape))
    )
    prices["sector"] = np.tile(
        random.integers(0, SECTOR_COUNT, key_count).astype(float), (DAY_COUNT, 1)
    )
    return prices


def convert_to_table(prices: Prices) -> pa.Table:
    days, keys = (indexes.ravel() for indexes in np.indices(prices["close"].shape))
    times = pa.array(BAR_ENDS[days], pa.timestamp("us", "UTC"))
    symbols = pa.array([f"S{index:05}" for index in range(keys.max() + 1)])
    values = {name: array.ravel() for name, array in prices.items()}
    return pa.table(
        {"symbol": symbols.take(keys), "event_time": times, "known_time": times, **values}
    )
