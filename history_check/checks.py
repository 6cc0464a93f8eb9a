"""Checks a history. Each check yields (promise ids, description) for each violation."""

import json
import multiprocessing
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from history_check.flows import STATED_GENERATION, render_flow
from history_check.oracle import Oracle, Schedule, Table, get_known_time, stamp_version
from history_check.record import LIMITED_USER, SECOND, format_time, parse_time
from history_check.types import Events, Flow, JsonObject, Version, Violation, Violations, Window

STAMPED_DATASETS = ("sectors", "ratings", "notices")
CLOCK_TOLERANCE = 2 * SECOND
TOLERATED_FAILURES = (
    "TASK_DEADLINE_EXCEEDED",
    "DISK_FULL",
    "UNAVAILABLE",
    "BLOB_UNAVAILABLE",
    "TIMEOUT",
)
TOLERATED_REFUSALS = re.compile(
    "always null|has no column '.extra|already an input|not after the flow.s start"
    "|[Nn]o window|would not fit|has not published|stores have room"
)
Observations = dict[tuple[Any, ...], str]  # The first source that gave each window and hashes.
shared_model: "Model"  # Forked processes inherit it.


def describe_version(version: Version, has_id: bool = True) -> str:
    return json.dumps(
        [version[0], version[1], version[2] if has_id else 0, *version[3:]], sort_keys=True
    )


class Model:
    """What the clients sent. The cluster contributes only the known times of feeds and the stamps
    of imports, which check_known_times and check_stamp bound.
    """

    def __init__(self, events: Events) -> None:
        self.events = events
        self.counts: Counter[str] = Counter()
        self.problems: list[Violation] = []
        self.imports = {
            event["import_id"]: dict(event) for event in events["import"] if event["code"] is None
        }
        self.stamp_imports()
        self.inherited_ids = {
            (event["dataset"], event["generation"]): event["import_ids"]
            for event in events["generation"]
        }
        generations = {
            (event["dataset"], event["generation"]) for event in self.imports.values()
        } | set(self.inherited_ids)
        tables = {
            each: Table(
                [version for event in self.list_inputs(*each) for version in event["versions"]]
            )
            for each in generations
        }
        for name in STAMPED_DATASETS:
            tables[name, STATED_GENERATION] = Table(
                [
                    [*version[:3], get_known_time(version), version[4]]
                    for event in self.list_inputs(name, 0)
                    for version in event["versions"]
                ]
            )
        self.oracle = Oracle(
            tables, {event["name"]: event["sessions"] for event in events["calendar"]}
        )
        self.submits = {event["run_id"]: event for event in events["submit"]}
        self.flows = {
            event.get("reference") or event["run_id"]: event["flow"]
            for event in events["submit"] + events["version"]
        }
        self.counts["runs with shared columns"] = sum(
            bool(event["run"]["shared_columns"]) for event in events["submit"]
        )
        self.counts["summary runs with shared columns"] = sum(
            bool(event["run"]["shared_columns"]) and event["flow"]["is_summary"]
            for event in events["submit"]
        )
        self.counts["runs with stages"] = len(
            {
                event["run"]["run_id"]
                for event in events["run_end"]
                if event["run"]["executor"] == "staged"
            }
        )
        self.rows = {event["hash"]: event["text"] for event in events["rows"]}
        self.moves = [
            (parse_time(move["first_window_end"]), f"alice:signal@{move['version']}")
            for event in events["alias_history"]
            for move in event["moves"]
        ]

    def list_inputs(self, dataset: str, generation: int) -> list[JsonObject]:
        inherited_ids = self.inherited_ids.get((dataset, generation), [])
        inputs = [
            event
            for import_id, event in self.imports.items()
            if import_id in inherited_ids
            or (event["dataset"], event["generation"]) == (dataset, generation)
        ]
        return inputs + [event for event in self.events["batch"] if event["dataset"] == dataset]

    def stamp_imports(self) -> None:
        """Takes each delivery's stamp from the final export, which must have its known times."""
        for export in self.events["export"]:
            if not export.get("is_final") or export["dataset"] not in STAMPED_DATASETS:
                continue
            stored = {(*each[:3], get_known_time(each)): each for each in export["versions"]}
            for event in self.imports.values():
                if event["dataset"] == export["dataset"]:
                    self.stamp_import(event, stored)

    def stamp_import(self, event: JsonObject, stored: dict[tuple[Any, ...], Version]) -> None:
        """All late rows of an import share one stamp. check_snapshots compares the result with the
        exports, row by row.
        """
        stamps = []
        for version in event["versions"]:
            if (match := stored.get(tuple(version[:4]))) is None:
                subject = f"{event['dataset']} lacks {version} of import_id={event['import_id']}"
                self.problems.append(("G11 P17", f"{subject}: {event['answer']}"))
            elif match[3] != version[3]:
                stamps.append(match[3])
        first_time = min(version[3] for version in event["versions"])
        self.check_stamp(event, max([first_time, *stamps]), bool(stamps))
        if stamps:
            self.counts["stamped versions"] += len(stamps)
            event["versions"] = [stamp_version(each, max(stamps)) for each in event["versions"]]

    def check_stamp(self, event: JsonObject, visible_time: int, is_stamped: bool) -> None:
        """`visible_time` is that of the import's first row. A frontier stops only at a close, whose
        answer the client has recorded as `closed_frontier`.
        """
        first_time = min(version[3] for version in event["versions"])
        if event.get("closed_frontier"):
            self.counts["imports into a closed dataset"] += 1
            is_valid = visible_time == max(first_time, event["closed_frontier"] + 1)
        else:
            is_valid = not is_stamped or (
                event["start_time"] - CLOCK_TOLERANCE
                <= visible_time
                <= event["time"] + CLOCK_TOLERANCE
            )
        for snapshot in self.events["snapshot"]:
            if (sealed := snapshot["datasets"].get(event["dataset"])) is None:
                continue
            if snapshot["time"] < event["start_time"]:
                is_valid &= visible_time > sealed["frontier"]
                is_valid &= first_time > sealed["sealed_frontier"]
            elif is_stamped and snapshot["start_time"] > event["time"]:
                is_valid &= visible_time <= sealed["frontier"]
        if not is_valid:
            self.problems.append(
                (
                    "P17",
                    f"import_id={event['import_id']} into {event['dataset']}, sent at "
                    f"{event['start_time']} and acknowledged at {event['time']}, has "
                    f"known_time={first_time} and visible_time={visible_time}",
                )
            )

    def is_only_in_later_generation(
        self, explanation: JsonObject, usage: JsonObject, version: JsonObject
    ) -> bool:
        """Returns whether the explained run's generation lacks `version`, and a later generation
        has it.
        """
        source = self.flows[explanation["run_id"]]["inputs"].get("main", {})
        identity = [
            explanation["answer"]["key"],
            parse_time(version["event_time"]),
            version["record_id"],
            parse_time(version["known_time"]),
        ]
        generations = {
            generation
            for (dataset, generation), table in self.oracle.tables.items()
            if dataset == source.get("dataset")
            and any(each[:4] == identity for each in table.versions)
        }
        own_generation = source.get("generation", 0)
        return (
            usage["is_generation_superseded"]
            and own_generation not in generations
            and max(generations, default=0) > own_generation
        )

    def find_alias_version(self, window_end: int) -> str:
        return next(
            (reference for first_end, reference in reversed(self.moves) if first_end <= window_end),
            self.moves[0][1],
        )

    def list_windows(self) -> Iterator[tuple[JsonObject, Flow, Window]]:
        """Yields (read, flow, window) for each window that a client received."""
        for read in self.events["read"]:
            for window in read["windows"]:
                source = read["source"]
                if source.endswith("@production"):
                    source = (
                        window[3]
                        if len(window) > 3
                        else self.moves and self.find_alias_version(window[0])
                    )
                if source:
                    yield read, self.flows[source], window


def check_flow_values(item: tuple[str, Observations]) -> list[Violation]:
    text, observations = item
    evaluator, problems = shared_model.oracle.get_evaluator(json.loads(text)), []
    for (window_end, content_hash, rows_hash, keys, columns), source in sorted(
        observations.items(), key=lambda each: each[0][0]
    ):
        if evaluator.schedule.list_window_ends(window_end - 1, window_end) != [window_end]:
            problems.append(
                (
                    "L5 D4",
                    f"{source} has window_end={format_time(window_end)}, which its schedule lacks",
                )
            )
            continue
        rows = evaluator.compute_rows(window_end)
        selected_rows = [row for row in rows if not keys or row[0] in keys]
        if evaluator.hash_rows(window_end, rows) != content_hash or (
            rows_hash and evaluator.hash_rows(window_end, selected_rows, columns) != rows_hash
        ):
            actual = json.loads(shared_model.rows.get(rows_hash, "null"))
            difference = (
                ""
                if actual is None
                else (
                    f"got {[row for row in actual if row not in selected_rows][:3]}, expected "
                    f"{[row for row in selected_rows if row not in actual][:3]}"
                )
            )
            options = shared_model.submits.get(source, {}).get("options")
            problems.append(
                (
                    "B5 B6 G20 L1 R12 C25 C27",
                    f"{source} {options} columns={columns} window_end={format_time(window_end)} "
                    f"hash={content_hash} rows_hash={rows_hash} {difference}",
                )
            )
    problems.sort(key=lambda problem: "got" not in problem[1])
    return [
        (
            promise,
            f"{text} ({len(problems)} of {len(observations)} "
            f"observations)\n{render_flow(evaluator.flow)}",
        )
        for promise, text in problems[:1]
    ]


def check_values(model: Model) -> Violations:
    global shared_model
    shared_model = model
    observations: dict[str, Observations] = defaultdict(dict)
    texts: dict[int, str] = {}
    for read, flow, window in model.list_windows():
        text = texts.get(id(flow)) or texts.setdefault(id(flow), json.dumps(flow))
        selection = tuple(read["keys"] or ()), tuple(read["columns"] or ())
        observations[text].setdefault((*window[:3], *selection), read["source"])
        model.counts["window observations"] += 1
    model.counts["flows"] = len(observations)
    model.counts["distinct windows"] = sum(
        len({key[0] for key in each}) for each in observations.values()
    )
    with multiprocessing.get_context("fork").Pool(4) as pool:
        for problems in pool.imap_unordered(check_flow_values, observations.items(), 4):
            yield from problems
        pool.close()
        pool.join()


def check_immutability(model: Model) -> Violations:
    hashes: dict[tuple[str, int], str] = {}
    seen: dict[str, dict[int, int]] = defaultdict(dict)
    for read in model.events["read"]:
        submit = model.submits.get(read["source"])
        identity = submit["run"]["flow_id"] if submit else read["source"]
        for window in read["windows"]:
            if hashes.setdefault((identity, window[0]), window[1]) != window[
                1
            ] and not identity.endswith("@production"):
                yield (
                    "B2 B3 G1 G2",
                    f"{read['source']} window_end={format_time(window[0])} has two hashes",
                )
        if read["format"] != "subscription":
            ends, start_time = (
                {window[0] for window in read["windows"]},
                read.get("backup_time") or read["start_time"],
            )
            missing = [
                end
                for end, time in seen[read["source"]].items()
                if time < start_time
                and (read["start"] or 0) < end <= (read["end"] or end)
                and end not in ends
            ]
            if missing:
                yield (
                    "B2 G1 O16 O24",
                    f"{read['source']} at {format_time(read['time'])} lacks {len(missing)} "
                    f"windows that were visible, from {format_time(min(missing))}",
                )
        for window in read["windows"]:
            seen[read["source"]].setdefault(window[0], read["time"])


def check_contiguity(model: Model) -> Violations:
    for read in model.events["read"]:
        submit, ends = (
            model.submits.get(read["source"], {}),
            [window[0] for window in read["windows"]],
        )
        if ends != sorted(set(ends)):
            yield "B9 S1 C7", f"{read['source']} has repeated or unordered windows"
        elif (submit or read["format"] == "subscription") and (ends or read["is_complete"]):
            schedule = model.oracle.get_evaluator(
                model.flows[submit.get("run_id") or read["windows"][0][3] or read["source"]]
            ).schedule
            start = max(read["start"] or 0, submit.get("start") or 0) or ends[0] - 1
            expected = schedule.list_window_ends(
                start, (read["end"] or submit["end"]) if read["is_complete"] else ends[-1]
            )
            model.counts["contiguous reads"] += 1
            if read["is_complete"] and ends != expected and ends == expected[: len(ends)]:
                # A later change of the calendar can add a window between the run's last one and its
                # `to`.
                changes = [
                    event
                    for event in model.events["calendar"]
                    if event["name"] == submit["flow"]["calendar"]
                ]
                first_index = sum(event["time"] < submit["start_time"] for event in changes) - 1
                schedules = [
                    Schedule(submit["flow"], {event["name"]: event["sessions"]})
                    for event in changes[first_index:]
                    if event.get("start_time", 0) < submit["time"]
                ]
                expected = (
                    ends
                    if any(
                        each.list_window_ends(start, submit["end"]) == ends for each in schedules
                    )
                    else expected
                )
            if ends != expected:
                difference = [
                    format_time(end) + ("(extra)" if end in ends else "(missing)")
                    for end in sorted(set(ends) ^ set(expected))
                ]
                yield (
                    "B9 S1 R1 C7 C10 P10",
                    f"{read['source']} {read['format']} {submit.get('options')} after "
                    f"{format_time(start)}: {len(difference)} differences {difference[:4]}",
                )
            is_default_start = (
                submit
                and submit["run"]["mode"] == "live"
                and not submit["start"]
                and not read["start"]
                and not read.get("is_lookup")
            )
            if is_default_start and (
                ends[0] < submit["start_time"] - 5 * SECOND
                or len(schedule.list_window_ends(submit["time"] + CLOCK_TOLERANCE, ends[0])) > 1
            ):
                yield (
                    "F2 O11",
                    f"{read['source']}, submitted at {format_time(submit['time'])}, starts at "
                    f"{format_time(ends[0])}",
                )


def check_lookups(model: Model) -> Violations:
    """The newest window of a lookup is at least the newest that a client had received before."""
    first_times: dict[str, dict[int, int]] = defaultdict(dict)
    for read in model.events["read"]:
        for window in read["windows"]:
            first_times[read["source"]].setdefault(window[0], read["time"])

    def find_newest_end(run_id: str, time: int) -> int:
        return max((end for end, first in first_times[run_id].items() if first < time), default=0)

    for read in model.events["read"]:
        if read.get("is_lookup") and read["windows"]:
            model.counts["subscriptions at the newest window"] += 1
            if read["windows"][0][0] < find_newest_end(read["source"], read["start_time"]):
                yield "C26", f"{read['source']} began at {format_time(read['windows'][0][0])}"
    for lookup in model.events["lookup"]:
        run_id, count = lookup["run_id"], lookup["count"]
        evaluator = model.oracle.get_evaluator(model.flows[run_id])
        ends, min_end = sorted(first_times[run_id]), find_newest_end(run_id, lookup["start_time"])
        max_end = lookup["time"] + CLOCK_TOLERANCE - evaluator.schedule.delay
        candidates = (
            [
                evaluator.hash_rows(end, rows, lookup["columns"])
                for end in ends[max(0, length - count) : length]
                if (rows := evaluator.compute_rows(end))
            ]
            for length, newest_end in enumerate([0, *ends])
            if min_end <= newest_end <= max_end
        )
        if lookup["hashes"] not in candidates:
            yield (
                "C26",
                f"{run_id} at {format_time(lookup['time'])} gave {lookup['hashes']}, which are not "
                f"{count} windows that end at or after {format_time(min_end)}",
            )


def check_aliases(model: Model) -> Violations:
    explicit_moves = [
        (parse_time(event["request"]["from"]), event["time"])
        for event in model.events["alias_move"]
        if "from" in event["request"]
    ]
    for read in model.events["read"]:
        for window in (
            read["windows"] if read["source"].endswith("@production") and model.moves else []
        ):
            if (
                len(window) > 3
                and window[3] != model.find_alias_version(window[0])
                and not any(start < window[0] < end for start, end in explicit_moves)
            ):
                yield (
                    "P9 P10",
                    f"window_end={format_time(window[0])} was delivered from {window[3]}, but the "
                    f"alias's history gives {model.find_alias_version(window[0])}",
                )
    numbers: dict[tuple[str, int], str] = {}
    for event in model.events["versions"]:
        if len({flow_id for _, flow_id in event["versions"]}) != len(event["versions"]) or event[
            "versions"
        ][0][0] != len(event["versions"]):
            yield (
                "C8",
                f"{event['name']} has repeated or skipped versions: "
                f"{[[number, flow_id[:8]] for number, flow_id in event['versions']]}",
            )
        for number, flow_id in event["versions"]:
            if numbers.setdefault((event["name"], number), flow_id) != flow_id:
                yield "C8", f"{event['name']}@{number} has two flow ids"


def check_latest_versions(model: Model) -> Violations:
    """`@latest` is a register that each submission writes, and must be linearizable (C28)."""
    submits_by_name = defaultdict(list)
    for submit in model.events["submit"]:
        if submit.get("moves_latest"):
            submits_by_name[f"{submit['run']['owner']}:{submit['run']['flow_name']}"].append(submit)
    for event in model.events["versions"]:
        submits = submits_by_name[event["name"]]
        last_start = max(
            each["start_time"] for each in submits if each["time"] < event["start_time"]
        )
        candidates = [
            [each["run"]["flow_id"]]
            for each in submits
            if each["time"] > last_start and each["start_time"] < event["time"]
        ]
        if event["latest_ids"] not in candidates:
            yield (
                "C28",
                f"{format_time(event['time'])} {event['name']}@latest was {event['latest_ids']}, "
                f"expected one of {candidates}",
            )


def check_known_times(model: Model) -> Violations:
    yield from model.problems
    timeline = [
        (event[field], field, event)
        for event in model.events["batch"] + model.events["snapshot"]
        for field in ("start_time", "time")
    ]
    frontiers: dict[str, int] = defaultdict(int)
    for _, field, event in sorted(timeline, key=lambda entry: entry[0]):
        is_batch = event["kind"] == "batch"
        times = (
            {event["dataset"]: event["known_time"]}
            if is_batch
            else {
                name: each["frontier"]
                for name, each in event["datasets"].items()
                if name not in ("vintages", "marks")
            }
        )
        for name, time in times.items():
            if field == "time":
                frontiers[name] = max(frontiers[name], time - is_batch)
            elif time - is_batch < frontiers[name]:
                yield (
                    "G7 G8 I19",
                    f"{event['kind']} of {name} has time={format_time(time)}, behind the earlier "
                    f"{format_time(frontiers[name])}",
                )
        if (
            is_batch
            and field == "time"
            and not event["start_time"] - CLOCK_TOLERANCE
            <= event["known_time"]
            <= event["time"] + CLOCK_TOLERANCE
        ):
            yield (
                "F1 G7 O11",
                f"a batch sent at {format_time(event['start_time'])} and acknowledged at "
                f"{format_time(event['time'])} has known_time={format_time(event['known_time'])}",
            )
    for read, flow, window in model.list_windows():
        if (
            len(window) > 3
            and window[4] + CLOCK_TOLERANCE < window[0] + flow["delay"] * 10**6
            and model.submits.get(read["source"], {}).get("options") == {"mode": "live"}
        ):
            yield (
                "P6 O11",
                f"{read['source']} delivered window_end={format_time(window[0])} at "
                f"{format_time(window[4])}",
            )


def check_snapshots(model: Model) -> Violations:
    snapshots: dict[str, JsonObject] = {}
    for snapshot in model.events["snapshot"]:
        if (
            snapshots.setdefault(snapshot["snapshot_id"], snapshot)["datasets"]
            != snapshot["datasets"]
        ):
            yield "B11", f"snapshot_id={snapshot['snapshot_id']} has two contents"

    def split_inputs(snapshot: JsonObject, name: str) -> tuple[list[JsonObject], list[JsonObject]]:
        """Returns the inputs that the snapshot must have, and the concurrent imports that it may
        have.
        """
        required, optional, frontier = [], [], snapshot["datasets"][name]["frontier"]
        for event in model.list_inputs(name, snapshot["generation"]):
            if event["kind"] == "batch":
                required += [event] * (
                    event["known_time"] <= frontier or event["time"] < snapshot["start_time"]
                )
            elif (
                event["time"] < snapshot["start_time"]
                or min((version[3] for version in event["versions"]), default=0) <= frontier
            ):
                required.append(event)
            elif event["start_time"] < snapshot["time"]:
                optional.append(event)
        return required, optional

    for snapshot in snapshots.values():
        for name, summary in snapshot["datasets"].items():
            required_count, optional_count = (
                sum(len(event["versions"]) for event in each)
                for each in split_inputs(snapshot, name)
            )
            if not 0 <= summary["row_count"] - required_count <= optional_count:
                yield (
                    "G8 G11 A12",
                    f"{name} in the snapshot of {format_time(snapshot['time'])} has "
                    f"row_count={summary['row_count']}, expected {required_count} plus at most "
                    f"{optional_count}",
                )
    for export in model.events["export"]:
        has_ids = export["dataset"] != "quotes"
        required, optional = split_inputs(snapshots[export["snapshot_id"]], export["dataset"])
        actual = Counter(describe_version(version, has_ids) for version in export["versions"])
        required += [
            event
            for event in optional
            if any(describe_version(version) in actual for version in event["versions"])
        ]
        expected = Counter(
            describe_version(version, has_ids)
            for event in required
            for version in event["versions"]
        )
        model.counts["exported versions"] += len(export["versions"])
        if actual != expected:
            yield (
                "G11 I1 I21 F13 Q1",
                (
                    f"{export['dataset']} in {export['snapshot_id'][:12]} lacks "
                    f"{(expected - actual).total()} versions {list(expected - actual)[:2]} "
                    f"and has {(actual - expected).total()} others {list(actual - expected)[:2]}"
                ),
            )


def check_records(model: Model) -> Violations:
    actual: list[Any]
    expected: list[Any]
    for read in model.events["records"]:
        table, as_of = model.oracle.tables[read["dataset"], read["generation"]], read["as_of"]
        if read["endpoint"] == "records":
            actual, expected = (
                read["versions"],
                [
                    table.versions[index]
                    for index in table.select_visible(
                        as_of - 30 * SECOND, as_of + SECOND, as_of, [read["key"]]
                    )
                ],
            )
        else:
            candidates = table.versions[
                slice(
                    *table.event_times.searchsorted([as_of - 30 * SECOND, as_of + SECOND], "right")
                )
            ]
            actual, expected = (
                sorted(
                    describe_version(each)
                    for each in versions
                    if each[3] <= as_of and each[0] == read["key"]
                )
                for versions in (read["versions"], candidates)
            )
        if actual != expected:
            yield (
                "I20",
                f"{read['endpoint']} of {read['dataset']} as_of={as_of}: got "
                f"{[each for each in actual if each not in expected][:2]}, expected "
                f"{[each for each in expected if each not in actual][:2]}",
            )


def check_provenance(model: Model) -> Violations:
    attempts = {
        (event["run_id"], attempt["fence_token"]): attempt
        for event in model.events["attempts"]
        for attempt in event["attempts"]
    }
    model.counts.update(f"attempts {attempt['outcome']}" for attempt in attempts.values())
    for event in model.events["attempts"]:
        tokens: dict[str, int] = {}
        for attempt in sorted(
            event["attempts"],
            key=lambda attempt: (parse_time(attempt["start_time"]), attempt["fence_token"]),
        ):
            if attempt["fence_token"] <= tokens.get(attempt["task_id"], -1):
                yield (
                    "B12",
                    f"{event['run_id']} has a fence token that does not increase: {attempt}",
                )
            tokens[attempt["task_id"]] = attempt["fence_token"]
    hashes = {
        (read["source"], window[0]): window[1] for read, _, window in model.list_windows()
    }  # check_values checks these.
    for event in model.events["explanation"]:
        answer = event["answer"]
        window_end, as_of = parse_time(answer["window_end"]), parse_time(answer["as_of"])
        rows = json.loads(model.rows.get(answer["content_hash"][:20], "[]"))
        if hashes[event["run_id"], window_end] != answer["content_hash"][:20]:
            yield (
                "C9",
                f"{event['run_id']} explains window_end={answer['window_end']} with another hash",
            )
        elif any(
            row[0] == answer["key"] and row[1:] != list((answer["values"] or {}).values())
            for row in rows
        ):
            yield (
                "C9",
                f"{event['run_id']} explains window_end={answer['window_end']} with "
                f"values={answer['values']}",
            )
        for usage in answer["inputs"]:
            if any(
                parse_time(each["known_time"]) > as_of
                for each in usage["visible_versions"] + usage["released_versions"]
            ):
                yield (
                    "C9 G5",
                    f"{event['run_id']} explains window_end={answer['window_end']} with a read "
                    "version that is known after as_of",
                )
            for version in usage["later_versions"]:
                if parse_time(version["known_time"]) <= as_of:
                    model.counts["explained versions of another generation"] += 1
                    if not model.is_only_in_later_generation(event, usage, version):
                        yield (
                            "C9 G5",
                            f"{event['run_id']} explains window_end={answer['window_end']} with "
                            f"{version} as unseen, though it is known by as_of",
                        )
        attempt = attempts.get((answer["run_id"], answer["fence_token"]))
        if attempt and (
            attempt["worker_id"] != answer["worker_id"]
            or (
                attempt["end_time"]
                and parse_time(attempt["end_time"]) < parse_time(answer["commit_time"])
            )
        ):
            yield (
                "B4 G4",
                f"{answer['run_id']} committed window_end={answer['window_end']} at "
                f"{answer['commit_time']} outside {attempt}",
            )


def check_deadlines(model: Model) -> Violations:
    """A range task whose lease was lost has a new attempt or a finished run 70 s after its last
    renewal, plus any outage.
    """
    outages = [
        (fault["start_time"], fault["time"] + 30 * SECOND)
        for fault in model.events["fault"]
        if "coordinator" in str(fault)
    ]
    for event in model.events["attempts"]:
        for attempt in event["attempts"]:
            if attempt["outcome"] in ("expired", "revoked") and attempt["kind"] == "range":
                renewal_time = parse_time(attempt["renewal_time"] or attempt["start_time"])
                times = [
                    each["end_time"]
                    for each in event["attempts"]
                    if each["task_id"] == attempt["task_id"]
                    and each["outcome"] in ("completed", "released", "superseded")
                ]
                times += [
                    each["run"]["finish_time"]
                    for each in model.events["run_end"]
                    if each["run"]["run_id"] == event["run_id"]
                ]
                end_time = min(
                    (time for time in map(parse_time, times) if time >= renewal_time),
                    default=event["time"],
                )
                outage = sum(
                    max(0, min(end, end_time) - max(start, renewal_time)) for start, end in outages
                )
                model.counts["lost range leases"] += 1
                if end_time - renewal_time > 70 * SECOND + outage:
                    yield (
                        "B8 G10",
                        f"{event['run_id']} was settled {(end_time - renewal_time) // SECOND} s "
                        f"after the last renewal of {attempt}",
                    )


def check_sealed_frontiers(model: Model) -> Violations:
    """Only a seal moves a sealed frontier, and only a row at or before it is refused (P17 I12)."""
    for event in model.events["import"]:
        if event["dataset"] in STAMPED_DATASETS and event["code"] == "BEHIND_FRONTIER":
            model.counts["deliveries behind a sealed frontier"] += 1
            first_time = min(version[3] for version in event["versions"])
            if not any(
                snapshot["start_time"] < event["time"]
                and snapshot["datasets"].get(event["dataset"], {}).get("sealed_frontier", 0)
                >= first_time
                for snapshot in model.events["snapshot"]
            ):
                yield "P17 I12", f"{event['dataset']} refused an unsealed row: {event['answer']}"
    for snapshot in model.events["snapshot"]:
        for name in set(snapshot["datasets"]) & set(STAMPED_DATASETS):
            max_time = max(
                get_known_time(version)
                for event in model.list_inputs(name, 0)
                if event["start_time"] < snapshot["time"]
                for version in event["versions"]
            )
            if snapshot["datasets"][name]["sealed_frontier"] > max_time:
                yield (
                    "P17 I19",
                    f"{name} is sealed beyond known_time={max_time}: {snapshot}",
                )


def check_openings(model: Model) -> Violations:
    """A user who cannot write an imported dataset can start a stream over it only after its owner
    has (A8).
    """
    for event in model.events["stream_start"]:
        # An owner's concurrent submission allows either answer.
        forbidden_names, closed_names = set(), set()
        for name in (
            set(event["datasets"]) & set(STAMPED_DATASETS) if event["user"] != "admin" else []
        ):
            openings = [
                each
                for each in model.events["stream_start"]
                if each["user"] == "admin" and name in each["datasets"]
            ]
            if not any(each["start_time"] < event["time"] for each in openings):
                forbidden_names.add(name)
            if not any(each["time"] < event["start_time"] for each in openings):
                closed_names.add(name)
        if event["error"] and not any(
            f"imported dataset '{name}'" in event["error"]["message"] for name in closed_names
        ):
            yield (
                "A8 P17",
                f"{format_time(event['time'])} {event['user']} was refused a stream over "
                f"{event['datasets']}: {event['error']}",
            )
        elif not event["error"] and forbidden_names:
            yield (
                "A8 P17",
                f"{format_time(event['time'])} {event['user']} started the first stream over "
                f"{sorted(forbidden_names)}",
            )
        model.counts["refused first streams"] += bool(event["error"])


def check_answers(model: Model) -> Violations:
    events = model.events
    for event in events["assertion"]:
        if event["expected"] != event["actual"]:
            yield (
                event["promise"],
                f"{format_time(event['time'])} {event['subject']}: got {event['actual']}, "
                f"expected {event['expected']}",
            )
    for event in events["audit"]:
        import_count = sum(each["dataset"] == event["dataset"] for each in model.imports.values())
        if len(event["changes"]) < min(1000, import_count):
            yield (
                "A14",
                f"{event['dataset']} has {len(event['changes'])} audit entries for {import_count} "
                "imports",
            )
    for event in events["status"]:
        if event["status"]["hash_mismatch_count"]:
            yield "G6 G13", f"hash_mismatch_count={event['status']['hash_mismatch_count']}"


def check_failures(model: Model) -> Violations:
    events = model.events
    for run in {
        (event["run"]["run_id"], event["run"]["error"]["code"]): event["run"]
        for event in events["run_end"]
        if event["run"]["error"]
    }.values():
        model.counts[f"runs failed with {run['error']['code']}"] += 1
        if run["owner"] == LIMITED_USER and "max_stored_bytes" in run["error"]["message"]:
            continue
        if run["error"]["code"] not in TOLERATED_FAILURES and not TOLERATED_REFUSALS.search(
            run["error"]["message"]
        ):
            yield (
                "R10 S3 G13 Q20",
                f"{run['mode']} run {run['run_id']} failed at {run['finish_time']}: {run['error']}",
            )
        elif run["mode"] == "live" and run["error"]["code"] != "DISK_FULL":
            yield (
                "S3",
                f"stream {run['run_id']} did not resume by itself at {run['finish_time']}: "
                f"{run['error']}",
            )
    for event in events["request_error"]:
        if event["status"] == 500:
            yield (
                "O3 O4 T3",
                f"{format_time(event['time'])} {event['path']} {event['query']}: {event['error']}",
            )
    for event in events["subscription_error"]:
        is_gap = event["error"]["code"] == "INVALID_STATE" and re.search(
            r"@\d", event["source"]
        )  # C11
        if (
            not is_gap
            and not event["error"]["retryable"]
            and event["error"]["code"] not in ("RUN_FAILED", "CANCELLED")
        ):
            yield (
                "S1 P10",
                f"{format_time(event['time'])} subscription to {event['source']}: {event['error']}",
            )
    for event in events["node_exit"]:
        yield (
            "crash",
            f"{event['node']} exited with code={event['code']} before {format_time(event['time'])}",
        )
    for event in {event["run_id"]: event for event in events["cursor"]}.values():
        if event["after"] < event["time"] - 40 * SECOND:
            yield (
                "S3",
                f"stream {event['run_id']} lags {(event['time'] - event['after']) // SECOND} s "
                "after all faults have ended",
            )
    for event in events["refusal"]:
        if not TOLERATED_REFUSALS.search(event["error"]["message"]):
            yield (
                "unexpected refusal",
                f"{format_time(event['time'])} {event['client']} {event['error']}",
            )
    for event in events["client_error"]:
        yield (
            "client error",
            f"{format_time(event['time'])} {event['client']}: {event['error'][-700:]}",
        )


CHECKS = [
    check_values,
    check_immutability,
    check_contiguity,
    check_lookups,
    check_aliases,
    check_latest_versions,
    check_known_times,
    check_snapshots,
    check_records,
    check_provenance,
    check_deadlines,
    check_sealed_frontiers,
    check_openings,
    check_answers,
    check_failures,
]
