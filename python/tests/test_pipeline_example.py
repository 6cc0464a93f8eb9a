import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import start_cluster

import fenceline

EXAMPLE = Path(__file__).parents[2] / "examples/pipeline/pipeline.py"


def test_example_finds_the_signal_and_stops_losses(tmp_path):
    pytest.importorskip("lightgbm")
    with start_cluster(tmp_path / "cluster", "--workers=1") as cluster:
        environment = os.environ | {"FENCELINE_CONFIG": str(cluster.config_file)}

        output = subprocess.check_output(
            [sys.executable, EXAMPLE], cwd=tmp_path, env=environment, text=True
        )

        rows = fenceline.connect(cluster.config_file).get_results("portfolio@1").to_pandas()
    assert float(re.findall(r"mean rank IC: (\S+)", output)[0]) > 0.05
    assert "production at 2022-12-30" in output
    # Without a stop, every day would have a gross weight of 1.
    gross_weights = rows["weight"].abs().groupby(rows["window_end"]).sum()
    assert gross_weights.min() < 0.99
    assert gross_weights.max() == pytest.approx(1)
