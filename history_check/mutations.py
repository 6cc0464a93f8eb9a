"""Shows that each check can fail: changes one fact of a recorded history, and expects a new
violation.
"""

import pickle
from collections.abc import Callable
from pathlib import Path
from typing import Any

from history_check import checks
from history_check.record import SECOND, read_events
from history_check.types import Events, JsonObject, Version, Violations


def find_read(
    events: Events, table_format: str | None = None, is_repeated: bool = False
) -> JsonObject:
    """Returns the last read of a run with several windows. With is_repeated, the run had been read
    before.
    """
    first_times = {
        read["source"]: read["time"] for read in reversed(events["read"]) if read["is_complete"]
    }
    return next(
        read
        for read in reversed(events["read"])
        if len(read["windows"]) > 3
        and "@" not in read["source"]
        and read["windows"][1][2]
        and (read["format"] == "subscription") == (table_format == "subscription")
        and (
            not is_repeated
            or first_times.get(read["source"], read["time"])
            < (read.get("backup_time") or read["start_time"])
        )
    )


def find_export(events: Events) -> list[Version]:
    export = next(export for export in events["export"] if export["dataset"] == "ticks")
    versions: list[Version] = export["versions"]
    return versions


def list_batches(events: Events) -> list[JsonObject]:
    return [batch for batch in events["batch"] if batch["dataset"] == "ticks"]


def delay_revisions(events: Events) -> None:
    """The published values then seem to use revisions a second before they were known."""
    identities = set()
    for version in (version for batch in list_batches(events) for version in batch["versions"]):
        version[3] += SECOND * (tuple(version[:3]) in identities)
        identities.add(tuple(version[:3]))


def undo_calendar_changes(events: Events) -> None:
    events["calendar"].reverse()


def end_attempts_at_start(events: Events) -> None:
    for attempt in (attempt for event in events["attempts"] for attempt in event["attempts"]):
        attempt["end_time"] = attempt["start_time"]


def hide_read_version(events: Events) -> None:
    """The explanation then lists a version that the window read as one that it did not see."""
    usage = next(
        usage
        for event in events["explanation"]
        for usage in event["answer"]["inputs"]
        if usage["visible_versions"]
    )
    usage.update(later_versions=usage["visible_versions"], is_generation_superseded=True)


def refuse_open_stream(events: Events) -> None:
    start = next(
        event
        for event in reversed(events["stream_start"])
        if event["user"] == "admin" and "sectors" in event["datasets"]
    )
    error = {"message": "imported dataset 'sectors'"}
    events["stream_start"].append(
        start
        | {
            "user": "bob",
            "start_time": start["time"] + 1,
            "time": start["time"] + 2,
            "error": error,
        }
    )


def accept_first_stream(events: Events) -> None:
    events["stream_start"].append(
        {"user": "bob", "datasets": ["sectors"], "start_time": 0, "time": 1, "error": None}
    )


def move_stamp(events: Events, is_closed: bool, offset: int) -> None:
    """Moves all late rows of one delivery in the final export."""
    delivery = next(
        event
        for event in events["import"][::-1]
        if event["dataset"] == "notices" and bool(event["closed_frontier"]) == is_closed
    )
    known_times = {version[3] for version in delivery["versions"]}
    for export in events["export"]:
        for version in export["versions"] if export["dataset"] == "notices" else []:
            version[3] += offset * (len(version) > 5 and version[5] in known_times)


def refuse_last_delivery(events: Events) -> None:
    delivery = next(event for event in events["import"][::-1] if event["dataset"] == "notices")
    events["import"].append(delivery | {"code": "BEHIND_FRONTIER"})


def repeat_first_lookup(events: Events) -> None:
    """A stream's first answer then seems to have been given again at the end."""
    run_id = events["cursor"][-1]["run_id"]
    lookup = next(each for each in events["lookup"] if each["run_id"] == run_id and each["hashes"])
    end_time = events["cursor"][-1]["time"]
    events["lookup"].append(lookup | {"start_time": end_time, "time": end_time})


def set_item(items: list[Any], index: Any, value: object) -> None:
    items[index] = value


MUTATIONS: dict[str, tuple[Callable[[checks.Model], Violations], Callable[[Events], object]]] = {
    "another content hash": (
        checks.check_values,
        lambda events: set_item(find_read(events)["windows"][1], 1, "0" * 20),
    ),
    "other downloaded rows": (
        checks.check_values,
        lambda events: set_item(find_read(events)["windows"][1], 2, "0" * 20),
    ),
    "look-ahead": (checks.check_values, delay_revisions),
    "a window that changes": (
        checks.check_immutability,
        lambda events: set_item(find_read(events, is_repeated=True)["windows"][1], 1, "0" * 20),
    ),
    "a window that disappears": (
        checks.check_immutability,
        lambda events: find_read(events, is_repeated=True)["windows"].pop(),
    ),
    "a skipped window": (
        checks.check_contiguity,
        lambda events: find_read(events, "subscription")["windows"].pop(1),
    ),
    "reordered windows": (
        checks.check_contiguity,
        lambda events: find_read(events, "subscription")["windows"].reverse(),
    ),
    "ignored calendar changes": (checks.check_contiguity, undo_calendar_changes),
    "columns in another order": (
        checks.check_values,
        lambda events: next(
            read["columns"]
            for read in events["read"]
            if len(read["columns"] or []) > 1 and any(window[2] for window in read["windows"])
        ).reverse(),
    ),
    "an outdated lookup": (checks.check_lookups, repeat_first_lookup),
    "lost alias moves": (
        checks.check_aliases,
        lambda events: set_item(events["alias_history"][0]["moves"], slice(1, None), []),
    ),
    "an outdated latest version": (
        checks.check_latest_versions,
        lambda events: events["versions"][-1].update(
            latest_ids=events["versions"][0]["latest_ids"]
        ),
    ),
    "a known time in the past": (
        checks.check_known_times,
        lambda events: list_batches(events)[-1].update(known_time=0),
    ),
    "a lost row": (checks.check_snapshots, lambda events: find_export(events).pop()),
    "a duplicated row": (
        checks.check_snapshots,
        lambda events: find_export(events).append(find_export(events)[0]),
    ),
    "a batch that nobody sent": (
        checks.check_snapshots,
        lambda events: events["batch"].remove(list_batches(events)[3]),
    ),
    "an incomplete as-of read": (
        checks.check_records,
        lambda events: next(read for read in events["records"] if read["versions"])["versions"].pop(
            0
        ),
    ),
    "a commit after its lease": (checks.check_provenance, end_attempts_at_start),
    "a read version that is explained as unseen": (checks.check_provenance, hide_read_version),
    "a refused stream over an open dataset": (checks.check_openings, refuse_open_stream),
    "a reader's first stream over a closed dataset": (
        checks.check_openings,
        accept_first_stream,
    ),
    "a stamp 2 ns after a closed frontier": (
        checks.check_known_times,
        lambda events: move_stamp(events, True, 1),
    ),
    "a stamp before its import": (
        checks.check_known_times,
        lambda events: move_stamp(events, False, -3 * SECOND),
    ),
    "a refusal after the sealed frontier": (checks.check_sealed_frontiers, refuse_last_delivery),
    "a missed deadline": (
        checks.check_deadlines,
        lambda events: next(
            each
            for event in events["attempts"]
            for each in event["attempts"]
            if each["kind"] == "range"
        ).update(outcome="expired", renewal_time="2024-01-01T00:00:00Z"),
    ),
    "an accepted revoked token": (
        checks.check_answers,
        lambda events: next(each for each in events["assertion"] if "A4" in each["promise"]).update(
            actual=200
        ),
    ),
    "a stalled stream": (
        checks.check_failures,
        lambda events: events["cursor"][-1].update(after=0),
    ),
}


def count_missed_mutations(history_file: Path) -> int:
    original, baselines, missed_count = pickle.dumps(read_events(history_file)), {}, 0
    for name, (check_history, mutate_events) in MUTATIONS.items():
        if check_history not in baselines:
            baselines[check_history] = set(check_history(checks.Model(pickle.loads(original))))
        mutate_events(events := pickle.loads(original))
        promises = {
            promise
            for promise, _ in set(check_history(checks.Model(events))) - baselines[check_history]
        }
        print(f"{name}: {sorted(promises) or 'MISSED'}", flush=True)
        missed_count += not promises
    return missed_count
