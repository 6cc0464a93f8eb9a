"""Finds the `filter` statements that can remove a result's rows because of their values."""

import re
from dataclasses import dataclass
from functools import cache

from fenceline.encoding import build_path
from fenceline.transport import Request, Transport


@dataclass(frozen=True)
class RowFilters:
    """The filters of a flow and of the flows that it reads.

    `removes_rows` tells whether it has a filter, or only reads flows whose rows are so removed.
    `has_filtered_input` tells whether any flow that it reads, directly or not, has a filter.
    `datasets` has the datasets that it reads, directly or not, each with its listed keys, if any.
    """

    removes_rows: bool = False
    has_filtered_input: bool = False
    datasets: frozenset[tuple[str, tuple[str, ...]]] = frozenset()

    @property
    def has_any(self) -> bool:
        return self.removes_rows or self.has_filtered_input


def fetch_row_filters(transport: Transport, source: str, output: str | None) -> RowFilters:
    """`source` is a run id, a flow's version, or an alias, which has its versions' filters.

    With `output`, the result omits the flow's own datasets that this output does not read.
    """

    @cache
    def fetch_run_filters(run_id: str, output: str | None = None) -> RowFilters:
        flow = transport.fetch_json(Request(build_path("runs", run_id, "flow")))
        texts = [flow["flow"]["text"], *(flow["flow"].get("includes") or {}).values()]
        inputs = [fetch_run_filters(each["run_id"]) for each in flow["upstreams"].values()]
        removals = [each.removes_rows for each in inputs]
        names_by_output: dict[str | None, list[str]] = flow.get("output_datasets") or {}
        input_names: list[str] = flow["inputs"]
        names = names_by_output.get(output, input_names)
        keys = flow.get("dataset_keys") or {}
        return RowFilters(
            removes_rows=any(re.search(r"(?m)^\s*filter\b", text) for text in texts)
            or 0 < sum(removals) == len(flow["inputs"]),
            has_filtered_input=any(each.has_any for each in inputs),
            datasets=frozenset(
                (name, tuple(keys.get(name, ()))) for name in names if name not in flow["upstreams"]
            ).union(*(each.datasets for each in inputs)),
        )

    if "@" not in source:
        return fetch_run_filters(source, output)
    filters = [
        fetch_run_filters(run["run_id"], output)
        for version in _list_versions(transport, source)
        for run in transport.fetch_json(Request(build_path("runs"), {"flow": version, "limit": 1}))[
            "runs"
        ]
    ]
    return RowFilters(
        removes_rows=any(each.removes_rows for each in filters),
        has_filtered_input=any(each.has_filtered_input for each in filters),
        datasets=frozenset().union(*(each.datasets for each in filters)),
    )


def _list_versions(transport: Transport, source: str) -> set[str]:
    """Return the flow versions that give `source` its windows."""
    name, _, selector = source.rpartition("@")
    if selector == "latest" or selector.isdigit():
        return {source}
    history = transport.fetch_json(Request(build_path("aliases", name)))["moves"]
    moves = [move for move in history if move["alias"] == selector]
    # Of the moves with one first window the last applies. The first also covers earlier windows.
    applied = {move["first_window_end"]: move for move in moves}
    return {f"{name}@{move['version']}" for move in [*moves[:1], *applied.values()]} or {source}
