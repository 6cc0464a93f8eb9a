"""Runs the commands of each guide, and compares the output that it shows."""

import os
import re
import subprocess

import pytest
from local_cluster import ROOT

import fenceline


def list_code_blocks(text, language):
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


@pytest.mark.parametrize(
    "guide_file", sorted((ROOT / "docs/guides").glob("*.md")), ids=lambda file: file.stem
)
def test_guide_prints_its_output(cluster, guide_file, tmp_path):
    text = guide_file.read_text()
    user, config_file = f"guide-{guide_file.stem}", tmp_path / "client.json"
    cluster.run_cli("user", "add", user, "--role=analyst", "--output", config_file)
    environment = os.environ | {
        "PATH": f"{ROOT / 'bin'}:{os.environ['PATH']}",
        "FENCELINE_CONFIG": str(config_file),
    }

    output = subprocess.check_output(
        ["bash", "-ec", "".join(list_code_blocks(text, "sh"))],
        cwd=tmp_path,
        env=environment,
        text=True,
    )

    for run in fenceline.connect(config_file).list_runs(owner=user, state="running"):
        run.cancel()
    [expected] = list_code_blocks(text, "text")
    assert expected in output
