"""The tests with a broker are KafkaSinkIT and KafkaSinkFaultIT."""

import pytest

import fenceline


def test_gateway_checks_a_sinks_options(client, run, tmp_path):
    target = {"bootstrap_servers": "127.0.0.1:1", "topic": "signals"}
    # The gateway reads the file before it connects.
    target["properties_file"] = str(tmp_path / "absent.properties")

    with pytest.raises(fenceline.InvalidRequestError, match="no output 'z'"):
        client.add_sink(run, columns=["z"], **target)
    with pytest.raises(fenceline.InvalidRequestError, match="start_at_latest"):
        client.add_sink(run, after="2024-01-02", start_at_latest=True, **target)
    with pytest.raises(fenceline.InvalidRequestError, match="NoSuchFileException"):
        client.add_sink(run, layout="windows", keys=["A"], **target)
    assert client.list_sinks() == []


def test_absent_sink_can_be_removed_but_not_resumed(client):
    client.remove_sink("absent")

    assert [change["action"] for change in client.list_changes("absent")] == ["sink remove"]
    with pytest.raises(fenceline.NotFoundError, match="'absent' does not exist"):
        client.resume_sink("absent", after="2024-01-02")
