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
    """

    removes_rows: bool = False
    has_filtered_input: bool = False

    @property
    def has_any(self) -> bool:
        return self.removes_rows or self.has_filtered_input


def fetch_row_filters(transport: Transport, source: str) -> RowFilters:
    """`source` is a run id, or a flow's version or alias."""

    @cache
    def fetch_run_filters(run_id: str) -> RowFilters:
        flow = transport.fetch_json(Request(build_path("runs", run_id, "flow")))
        texts = [flow["flow"]["text"], *(flow["flow"].get("includes") or {}).values()]
        inputs = [fetch_run_filters(each["run_id"]) for each in flow["upstreams"].values()]
        removals = [each.removes_rows for each in inputs]
        return RowFilters(
            removes_rows=any(re.search(r"(?m)^\s*filter\b", text) for text in texts)
            or 0 < sum(removals) == len(flow["inputs"]),
            has_filtered_input=any(each.has_any for each in inputs),
        )

    if "@" not in source:
        return fetch_run_filters(source)
    runs = transport.fetch_json(Request(build_path("runs"), {"flow": source, "limit": 1}))["runs"]
    return fetch_run_filters(runs[0]["run_id"]) if runs else RowFilters()
