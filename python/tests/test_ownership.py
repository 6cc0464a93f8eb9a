import pytest

import fenceline


def create_rows(day):
    time = f"2024-01-0{day}T00:00:00Z"
    return {"symbol": ["A"], "event_time": [time], "known_time": [time], "price": [float(day)]}


def test_revert_restores_a_snapshot_and_is_audited(client):
    client.import_frame("reverted", create_rows(1), private=True)
    snapshot = client.seal_snapshot("reverted")
    client.import_frame("reverted", create_rows(2))

    assert client.revert_dataset("reverted", snapshot) != snapshot

    assert client.export_dataset("reverted").to_arrow()["price"].to_pylist() == [1.0]
    assert [change["action"] for change in client.list_changes("reverted")] == [
        "revert",
        "import",
        "seal",
        "import",
    ]


def test_access_changes(client):
    with client.open_producer("shared", "test", private=True):
        assert client.change_access("shared")["is_private"]
    assert not client.change_access("shared", private=False)["is_private"]
    with pytest.raises(fenceline.NotFoundError, match="nobody"):
        client.change_access("shared", writers="nobody")


def test_usage_counts_an_import(client):
    before = client.list_usage()[0]["dataset_bytes"]

    client.import_frame("counted", create_rows(1))

    assert client.list_usage()[0]["dataset_bytes"] != before
