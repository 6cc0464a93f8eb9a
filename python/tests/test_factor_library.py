"""Compares examples/factors.flow with pandas, on real daily prices."""

import os
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from factor_reference import compute_factors
from local_cluster import ROOT

PUBLIC_DATA = os.environ.get("FENCELINE_PUBLIC_DATA")
PRICE_FILES = sorted(Path(PUBLIC_DATA, "daily").glob("*.csv")) if PUBLIC_DATA else []
CALENDAR_START = "2015-01-01"


@pytest.mark.skipif(not PRICE_FILES, reason="needs daily prices in FENCELINE_PUBLIC_DATA")
def test_factor_library_agrees_with_pandas(client):
    client.import_files(
        "daily",
        PRICE_FILES,
        key_from_filename=True,
        event_time="Date",
        timezone="America/New_York",
        session_close="XNYS",
        known_delay="0s",
    )
    snapshot = client.seal_snapshot("daily", frontier="2017-09-03")

    results = client.run_flow(ROOT / "examples/factors.flow", snapshot=snapshot).to_pandas()

    actual = results.drop(columns="as_of").pivot(index="window_end", columns="key")
    expected = compute_factors(read_prices())
    assert set(actual.columns.levels[0]) == set(expected)
    assert len(expected) >= 100
    for name, frame in expected.items():
        assert frame.notna().mean(axis=None) > 0.8, name
        np.testing.assert_allclose(
            actual[name][frame.columns], frame, rtol=1e-7, atol=1e-9, err_msg=name
        )


def read_prices():
    frames = {path.stem: pd.read_csv(path, index_col="Date") for path in PRICE_FILES}
    prices = pd.concat(frames, axis=1).sort_index().loc[CALENDAR_START:].astype(float)
    return {name: prices.xs(name, axis=1, level=1) for name in prices.columns.levels[1]}
