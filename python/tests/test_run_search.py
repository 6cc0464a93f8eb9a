import json

import pytest

import fenceline
from fenceline import client as client_module

FLOW = "flow searched\ninput prices\nbar 1d\nparam n = 1\noutput y = n * last(prices.price)"


@pytest.fixture(scope="module")
def runs(cluster, snapshot):
    """A sweep of the versions 1 and 2, version 2 again, and version 3 without tags."""
    client = fenceline.connect(cluster.config_file)
    return [
        *client.run_sweep(FLOW, {"n": [1, 2]}, snapshot=snapshot, tags=["study=7", "draft"]),
        client.run_flow(FLOW, params={"n": 2}, snapshot=snapshot, tags="study=7"),
        client.run_flow(FLOW, params={"n": 3}, snapshot=snapshot),
    ]


def test_runs_have_tags_a_version_and_their_source(client, runs, snapshot):
    preview = client.run_flow(FLOW.replace("searched", "draft"), snapshot=snapshot, preview=True)

    assert [run.get_version() for run in (*runs, preview)] == [1, 2, 2, 3, None]
    assert client.get_run(runs[0].run_id).status.tags == ["draft", "study=7"]
    assert runs[0].get_flow()["flow"]["text"] == FLOW


def test_each_filter_selects_its_runs(client, runs):
    def find_indexes(**filters):
        run_ids = [run.run_id for run in runs]
        return sorted(run_ids.index(run.run_id) for run in client.list_runs(**filters))

    assert find_indexes(flow="searched") == [0, 1, 2, 3]
    assert find_indexes(flow="searched@2") == [1, 2]
    assert find_indexes(flow="admin:searched@latest") == [3]
    assert find_indexes(tags="study=7") == [0, 1, 2]
    assert find_indexes(tags="study=7", limit=1) == [2]
    assert find_indexes(tags=["study=7", "draft"]) == [0, 1]
    assert find_indexes(sweep_id=runs[0].status.sweep_id) == [0, 1]
    assert find_indexes(flow="searched", after=runs[2].status.submit_time) == [3]
    assert find_indexes(flow="searched", before=runs[2].status.submit_time) == [0, 1]


def test_listing_continues_over_pages(client, runs, monkeypatch):
    monkeypatch.setattr(client_module, "_MAX_RUN_PAGE_SIZE", 1)

    listed = client.list_runs(flow="searched", limit=10)

    assert sorted(run.run_id for run in listed) == sorted(run.run_id for run in runs)


def test_command_line_tags_and_finds_a_run(cluster, snapshot, runs, tmp_path):
    file = tmp_path / "other.flow"
    file.write_text(FLOW.replace("searched", "tagged"))
    run_id = cluster.run_cli("run", file, "--snapshot", snapshot, "--tag", "cli").strip()

    listed = json.loads(cluster.run_cli("runs", "list", "--tag", "cli", "--json"))
    rows = [line.split() for line in cluster.run_cli("runs", "show", run_id).splitlines()]

    assert [run["run_id"] for run in listed] == [run_id]
    assert ["version", "1"] in rows
    assert ["tags", "cli"] in rows


def test_invalid_tag_is_refused(client, snapshot):
    with pytest.raises(fenceline.InvalidRequestError, match="Tag 'a b' must have"):
        client.run_flow(FLOW, snapshot=snapshot, tags=["a b"])
