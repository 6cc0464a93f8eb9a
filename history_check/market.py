"""Generates sparse and dense markets whose revisions have any age, for comparison.py."""

import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from history_check.oracle import Array
from history_check.record import SECOND, Api, format_time

CALENDAR = "shifts"
MINUTE = 60 * SECOND
START_TIME = 1_704_067_200 * SECOND
TIME_TYPE = pa.timestamp("ns", "UTC")
# The numbers of keys and of minutes.
SHAPES = [(3, 9000), (40, 9000), (140, 7000), (400, 5000), (1100, 3000), (3300, 1500), (8200, 450)]
MAX_CELL_COUNT = 1_000_000
MAX_REVISION_COUNT = 15_000


def format_minute(minute: int) -> str:
    return format_time(START_TIME + minute * MINUTE)


def add_calendar(api: Api) -> None:
    """A session opens every 8 hours, and every fifth closes early."""
    sessions = "".join(
        f"{format_minute(480 * index + 30)},"
        f"{format_minute(480 * index + (217 if index % 5 == 3 else 420))}\n"
        for index in range(60)
    )
    api.send_request(f"calendars/{CALENDAR}", f"open,close\n{sessions}".encode())


class Market:
    """The dataset `name` of trades, and `name`_splits."""

    def __init__(self, seed: int) -> None:
        self.name, self.random = f"market{seed}", np.random.default_rng(seed)
        self.key_count, self.minute_count = SHAPES[seed % len(SHAPES)]
        self.keys = np.array([f"{'ABCDEFG'[code % 7]}:{code}" for code in range(self.key_count)])

    def import_datasets(self, api: Api) -> None:
        trades = self.create_trades().sort_by("known_time")
        part_length = -(-len(trades) // int(self.random.choice([1, 3])))
        parts = [
            (self.name, trades.slice(start, part_length))
            for start in range(0, len(trades), part_length)
        ]
        for name, table in [*parts, (f"{self.name}_splits", self.create_splits())]:
            pq.write_table(table, buffer := io.BytesIO())
            api.send_request(f"datasets/{name}/import", buffer.getvalue(), timeout=120)
        seal = {
            "datasets": [self.name, f"{self.name}_splits"],
            "frontier": format_minute(2 * self.minute_count + 1000),
        }
        api.send_request("snapshots", seal, timeout=60)

    def draw_delays(self, count: int) -> Array:
        bounds = np.log([10 * SECOND, self.minute_count * MINUTE / 2])
        return np.exp(self.random.uniform(bounds[0], bounds[1], count)).astype(np.int64)

    def draw_cells(self) -> tuple[Array, Array]:
        """Returns the key codes and minutes that have a record. Some keys list or delist."""
        draw, shape = self.random.random, (self.key_count, 1)
        minutes = np.arange(self.minute_count)
        scale = min(1, MAX_CELL_COUNT / self.key_count / self.minute_count)
        scale *= float(self.random.choice([0.02, 0.3, 1]))
        density = scale * self.random.choice([1, 0.9, 0.4, 0.05], shape)
        listings = np.where(draw(shape) < 0.2, draw(shape), 0) * self.minute_count
        delistings = np.where(draw(shape) < 0.2, draw(shape), 1) * self.minute_count
        has_record = draw((self.key_count, self.minute_count)) < density
        codes, cell_minutes = np.nonzero(
            has_record & (listings <= minutes) & (minutes < delistings)
        )
        return codes, cell_minutes

    def create_trades(self) -> pa.Table:
        draw, choose = self.random.random, self.random.choice
        codes, minutes = self.draw_cells()
        count = len(codes)
        rate = min(float(choose([0.002, 0.02, 0.2])), MAX_REVISION_COUNT / count)
        event_times = START_TIME + minutes * MINUTE + choose([1, MINUTE // 2, MINUTE], count)
        known_times = event_times + np.where(draw(count) < rate, self.draw_delays(count), 0)
        revised = np.flatnonzero(draw(count) < rate)
        versions = [
            (np.arange(count), known_times),
            (revised, known_times[revised] + self.draw_delays(len(revised))),
        ]
        # Restates all keys of two minutes, and the history of one key.
        for column in (minutes, minutes, codes):
            restated = np.flatnonzero(column == choose(column))
            time = START_TIME + self.random.integers(self.minute_count * MINUTE)
            versions.append((restated, np.maximum(known_times[restated] + 1, time)))
        records = np.concatenate([indexes for indexes, _ in versions])
        codes, size = codes[records], len(records)
        trend = minutes[records] / choose([300, 1e9])
        prices = np.round(
            100 + codes % 50 + trend + self.random.normal(0, 3, size), choose([0, 2, 9])
        )
        sectors = (codes + (draw(size) < 0.01)) % choose([2, 4, 11])
        return pa.table(
            {
                "symbol": self.keys[codes],
                "event_time": pa.array(event_times[records], TIME_TYPE),
                "known_time": pa.array(np.concatenate([times for _, times in versions]), TIME_TYPE),
                "record_id": np.zeros(size, np.int64),
                "deleted": (np.arange(size) >= count) & (draw(size) < 0.2),
                "price": pa.array(prices, mask=draw(size) < 0.01),
                "size": self.random.integers(1, 50, size),
                "sector": np.char.add("sector", sectors.astype(str)),
                "peer": self.keys[(codes * 7 + (draw(size) < 0.01)) % self.key_count],
            }
        )

    def create_splits(self, count: int = 20) -> pa.Table:
        event_times = START_TIME + self.random.integers(self.minute_count * MINUTE, size=count)
        known_times = event_times + self.draw_delays(count) * self.random.choice([-1, 0, 1], count)
        return pa.table(
            {
                "symbol": self.random.choice(self.keys, count),
                "event_time": pa.array(event_times, TIME_TYPE),
                "known_time": pa.array(known_times, TIME_TYPE),
                "ratio": self.random.choice([2, 0.5, 3], count),
            }
        )
