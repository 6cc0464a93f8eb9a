"""Kafka sinks."""

from collections.abc import Sequence
from typing import Literal

from fenceline.encoding import Json, Time, build_path
from fenceline.results import list_keys
from fenceline.run import Run
from fenceline.transport import Request, Transport


class SinkClient:
    """The calls of a `Client` that write results to Kafka. Only admins change sinks."""

    _transport: Transport

    def add_sink(
        self,
        source: str | Run,
        *,
        bootstrap_servers: str,
        topic: str,
        name: str | None = None,
        properties_file: str | None = None,
        layout: Literal["rows", "windows"] = "rows",
        keys: Sequence[str] | None = None,
        columns: Sequence[str] | None = None,
        after: Time | None = None,
        start_at_latest: bool = False,
    ) -> Json:
        """Write each window of a run, version or alias to `topic`, exactly once and in order.

        `name` is by default the topic. `properties_file` is a path on every gateway. Consumers
        must set `isolation.level=read_committed`. Return the sink's status.
        """
        body = {
            "source": source if isinstance(source, str) else source.run_id,
            "bootstrap_servers": bootstrap_servers,
            "topic": topic,
            "properties_file": properties_file,
            "layout": layout,
            "key": list_keys(keys),
            "column": list_keys(columns, "columns"),
            "after": after,
            "start_at_latest": start_at_latest,
        }
        return self._transport.post_json(build_path("kafka-sinks", name or topic), body)

    def list_sinks(self) -> list[Json]:
        """Return each sink's settings, `state`, `last_window_end`, `gateway` and `error`."""
        return list(self._transport.fetch_json(Request(build_path("kafka-sinks")))["sinks"])

    def resume_sink(self, name: str, *, after: Time | None = None) -> Json:
        """Continue a sink after a restore. With `after`, skip the windows that end by then."""
        path = build_path("kafka-sinks", name, "resume")
        return self._transport.post_json(path, {"after": after})

    def remove_sink(self, name: str) -> None:
        """Stop a sink, if it exists. Added again under its name, it continues at its cursor."""
        self._transport.fetch_json(Request(build_path("kafka-sinks", name), is_deletion=True))
