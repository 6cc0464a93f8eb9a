import os
import re
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path

import pytest
from local_cluster import start_cluster

import fenceline

EXAMPLE = Path(__file__).parents[2] / "examples/pipeline/pipeline.py"


@pytest.mark.skipif(datetime.now(UTC).year > 2027, reason="The built-in XNYS has ended")
def test_example_finds_the_signal_and_stops_losses(tmp_path):
    with start_cluster(tmp_path / "cluster", "--workers=1") as cluster:
        environment = os.environ | {"FENCELINE_CONFIG": str(cluster.config_file)}

        output = subprocess.check_output(
            [sys.executable, EXAMPLE], cwd=tmp_path, env=environment, text=True
        )

        client = fenceline.connect(cluster.config_file)
        rows = client.get_results("portfolio@1").to_pandas()
        stream = client.get_run(re.findall(r"stream: (\S+)", output)[0])
        # A verification fails unless a batch run from the start gives the stream's bytes.
        stream.verify_results()
        window_count = len(stream.get_hashes())
    assert float(re.findall(r"mean rank IC: (\S+)", output)[0]) > 0.05
    assert 3 <= output.count("production at") <= window_count
    # Without a stop, every day would have a gross weight of 1.
    gross_weights = rows["weight"].abs().groupby(rows["window_end"]).sum()
    assert gross_weights.min() < 0.99
    assert gross_weights.max() == pytest.approx(1)
