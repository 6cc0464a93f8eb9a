import shutil
import subprocess

import pytest
from local_cluster import ROOT

RULES_DIRECTORY = ROOT / "examples/prometheus"


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool, from Prometheus")
def test_each_alert_fires_only_for_its_condition():
    subprocess.run(
        ["promtool", "test", "rules", "alerts_test.yml"], cwd=RULES_DIRECTORY, check=True
    )


def test_each_alert_has_a_test():
    tests = (RULES_DIRECTORY / "alerts_test.yml").read_text()
    lines = (RULES_DIRECTORY / "alerts.yml").read_text().splitlines()
    names = [line.split()[-1] for line in lines if "- alert:" in line]

    assert names
    assert [name for name in names if f"alertname: {name}\n" not in tests] == []
