"""Clients that write input. A version is [key, event_time, record_id, known_time, values or None
for a deletion].
"""

import itertools
import json
import time
import uuid
from collections.abc import Callable, Sequence
from random import Random
from typing import Any

from history_check.flows import KEY_WEIGHTS, KEYS
from history_check.oracle import stamp_version
from history_check.record import MILLISECOND, SECOND, Api, Response, format_time, parse_time
from history_check.types import JsonObject, Version

BASE_COLUMNS = ["price", "size", "tag"]
HISTORY_START = parse_time("2024-01-02T00:00:00Z")
IDS = itertools.count(1)


class VersionGenerator:
    """Generates timely, late and early rows, and revisions and deletions of any age."""

    def __init__(
        self, generator: Random, revision_rate: float = 0.15, has_ids: bool = True
    ) -> None:
        self.random, self.revision_rate, self.has_ids = generator, revision_rate, has_ids
        self.identities: list[list[Any]] = []
        self.columns = list(BASE_COLUMNS)

    def create_values(self) -> JsonObject:
        values: JsonObject = {
            column: self.random.randint(1, 100 if column == "size" else 10**5)
            for column in self.columns
        }
        values["tag"] = self.random.choice(["x", "x", "y", f"t{self.random.randrange(999)}"])
        return {column: value for column, value in values.items() if self.random.random() > 0.04}

    def create_version(self, now: int) -> Version:
        draw = self.random.random()
        if draw < self.revision_rate and self.identities:
            age = self.random.randrange(
                min(len(self.identities), self.random.choice([20, 300, 3000, 30000]))
            )
            self.identities.append(identity := self.identities[-1 - age])
            return [*identity, now, None if draw < self.revision_rate / 3 else self.create_values()]
        max_age = self.random.choices(
            [SECOND // 10, 4 * SECOND, 60 * SECOND, -3 * SECOND], [88, 7, 3, 2]
        )[0]
        age = int(max_age * self.random.random())
        event_time = (now - age) // (10 * MILLISECOND) * (10 * MILLISECOND)
        identity = [
            self.random.choices(KEYS, KEY_WEIGHTS)[0],
            event_time,
            next(IDS) * 7919 % 10**9 if self.has_ids else 0,
        ]
        self.identities.append(identity)
        return [*identity, now, self.create_values()]


def encode_versions(
    versions: list[Version], columns: list[str], generator: Random, has_ids: bool = True
) -> bytes:
    columns = generator.sample(columns, len(columns))
    rows = [
        {
            "symbol": key,
            "event_time": format_time(event_time),
            "known_time": format_time(known_time),
            "deleted": values is None,
        }
        | ({"record_id": record_id} if has_ids else {})
        | {column: (values or {}).get(column) for column in columns}
        for key, event_time, record_id, known_time, values in versions
    ]
    if generator.random() < 0.3:
        return "".join(json.dumps(row) + "\n" for row in rows).encode()
    lines = [
        rows[0],
        *(["" if value is None else str(value) for value in row.values()] for row in rows),
    ]
    return "".join(",".join(line) + "\n" for line in lines).encode()


def decode_versions(response: Response) -> list[Version]:
    versions = []
    for line in response.content.splitlines():
        row = json.loads(line)
        identity = [
            row.pop("symbol"),
            parse_time(row.pop("event_time")),
            row.pop("record_id"),
            parse_time(row.pop("known_time")),
        ]
        visible_time = parse_time(row.pop("visible_time")) if "visible_time" in row else identity[3]
        is_deleted = row.pop("deleted")
        values = {name: value for name, value in row.items() if value is not None}
        version = [*identity, None if is_deleted else values]
        if visible_time < identity[3]:
            raise ValueError(f"{version} has the earlier visible_time={visible_time}")
        versions.append(stamp_version(version, visible_time))
    return versions


def import_versions(
    api: Api,
    generator: Random,
    dataset: str,
    versions: list[Version],
    generation: int = 0,
    has_ids: bool = True,
    columns: list[str] = BASE_COLUMNS,
    allowed_codes: Sequence[str] = (),
    closed_frontier: int | None = None,
    **query: Any,
) -> tuple[int, Response]:
    content, import_id = encode_versions(versions, columns, generator, has_ids), next(IDS)
    response = api.send_request(
        f"datasets/{dataset}/import",
        content,
        allowed_codes,
        timeout=12 + len(versions) // 5000,
        **query,
    )
    api.history.write_event(
        "import",
        start_time=response.start_time,
        dataset=dataset,
        generation=generation,
        import_id=import_id,
        closed_frontier=closed_frontier,
        versions=versions,
        code=response.get_code(),
        answer=response.parse_json(),
        attempt_count=response.attempt_count,
    )
    if response.status == 200 and len(versions) < 10_000 and generator.random() < 0.2:
        repeat = api.send_request(f"datasets/{dataset}/import", content, timeout=12, **query)
        response.attempt_count += repeat.attempt_count - 1
        api.history.write_event(
            "assertion",
            promise="I2",
            subject=f"repeated import into {dataset}",
            expected=0,
            actual=repeat.parse_json()["row_count"],
        )
    return import_id, response


def record_snapshot(api: Api, response: Response, generation: int = 0) -> JsonObject:
    answer = response.parse_json()
    datasets = {
        each["name"]: {
            "frontier": parse_time(each["frontier"]) if each["frontier"] else 0,
            "sealed_frontier": parse_time(each["sealed_frontier"] or "1970-01-01T00:00:00Z"),
            "row_count": each["row_count"],
            "dataset_id": each["dataset_id"],
        }
        for each in answer["datasets"]
    }
    snapshot = {
        "snapshot_id": answer["snapshot_id"],
        "generation": generation,
        "datasets": datasets,
    }
    api.history.write_event("snapshot", start_time=response.start_time, **snapshot)
    return snapshot


def send_seal(api: Api, datasets: list[str], frontier: int | None = None) -> Response:
    return api.send_request(
        "snapshots",
        {"datasets": datasets} | ({"frontier": format_time(frontier)} if frontier else {}),
    )


def export_snapshot(api: Api, dataset: str, snapshot: JsonObject, **fields: Any) -> None:
    response = api.send_request(
        f"datasets/{dataset}/export",
        snapshot_id=snapshot["snapshot_id"],
        format="jsonl",
        timeout=40,
    )
    api.history.write_event(
        "export",
        dataset=dataset,
        snapshot_id=snapshot["snapshot_id"],
        versions=decode_versions(response),
        **fields,
    )


class Producer:
    def __init__(
        self,
        api: Api,
        generator: Random,
        dataset: str,
        name: str,
        repeats: str | None = None,
        max_row_count: int = 50,
        numeric_columns: list[str] | None = None,
    ) -> None:
        self.api, self.random, self.dataset, self.repeats, self.max_row_count = (
            api,
            generator,
            dataset,
            repeats,
            max_row_count,
        )
        self.path, self.numeric_columns = f"datasets/{dataset}/producers/{name}", numeric_columns
        self.versions = VersionGenerator(
            generator, 0 if repeats == "records" else 0.15, repeats is None
        )
        self.sized_identities: set[tuple[Any, ...]] = set()
        self.sent_batches: list[tuple[bytes, int, JsonObject]] = []
        self.open_session()

    def open_session(self) -> None:
        self.session = {"session_id": uuid.uuid4().hex} | (
            {"repeats": self.repeats} if self.repeats else {}
        )
        answer = self.api.fetch_json(f"{self.path}/open", self.session)
        self.fence_token, self.sequence, self.sent_batches = (
            answer["fence_token"],
            answer["next_sequence"],
            [],
        )

    def send_batch(
        self, content: bytes, sequence: int, allowed_codes: Sequence[str] = ()
    ) -> Response:
        while True:
            response = self.api.send_request(
                f"{self.path}/batches",
                content,
                ("STALE_FENCE_TOKEN", *allowed_codes),
                fence_token=self.fence_token,
                sequence=sequence,
                timeout=3,
            )
            if response.get_code() != "STALE_FENCE_TOKEN":
                return response
            self.fence_token = self.api.fetch_json(
                f"{self.path}/open", self.session | {"resume": True}
            )["fence_token"]

    def replace_session(self) -> None:
        """Opens a new session, and sends a batch with the previous session's token."""
        stale_token = self.fence_token
        self.open_session()
        content = encode_versions(
            [[KEYS[0], time.time_ns(), 1, 0, {"price": 1, "size": 1, "tag": "stale"}]],
            BASE_COLUMNS,
            self.random,
            not self.repeats,
        )
        response = self.api.send_request(
            f"{self.path}/batches",
            content,
            ["STALE_FENCE_TOKEN"],
            fence_token=stale_token,
            sequence=self.sequence,
        )
        self.api.history.write_event(
            "assertion",
            promise="B4 G4 F6",
            subject=self.path,
            expected=["STALE_FENCE_TOKEN", True],
            actual=[response.get_code(), self.fence_token > stale_token],
        )

    def append_batch(self) -> None:
        if self.random.random() < 0.01:
            self.replace_session()
        adds_column = (
            self.numeric_columns is not None
            and len(self.versions.columns) < 7
            and self.random.random() < 0.006
        )
        if adds_column:
            self.versions.columns.append(
                f"{self.random.choice('az')}extra{len(self.versions.columns)}"
            )
        start_time, columns = time.time_ns(), self.versions.columns
        versions = [
            self.versions.create_version(start_time)
            for _ in range(self.random.randint(1, self.max_row_count))
        ]
        omits_size = (
            not self.repeats
            and not adds_column
            and versions[0][4] is not None
            and self.random.random() < 0.08
        )
        if omits_size:
            columns = [column for column in columns if column != "size"]
            versions = [version for version in versions[:6] if version[4] is not None]
            for version in versions:
                version[4].pop("size", None)
        content = encode_versions(versions, columns, self.random, not self.repeats)
        response = self.send_batch(content, self.sequence, ["INVALID_INPUT"] if omits_size else [])
        if omits_size:
            drops_value = any(tuple(version[:3]) in self.sized_identities for version in versions)
            self.api.history.write_event(
                "assertion",
                promise="F3",
                subject=f"{self.path} {versions} {response.get_text()}",
                expected="INVALID_INPUT" if drops_value else None,
                actual=response.get_code(),
            )
        if response.status != 200:
            return
        known_time = parse_time(response.parse_json()["known_time"])
        for version in versions:
            version[2:4] = next(IDS) if self.repeats == "records" else version[2], known_time
        self.sized_identities.update(
            tuple(version[:3]) for version in versions if "size" in (version[4] or {})
        )
        self.api.history.write_event(
            "batch",
            start_time=start_time,
            dataset=self.dataset,
            known_time=known_time,
            versions=versions,
        )
        if adds_column and self.numeric_columns is not None:
            self.numeric_columns.append(columns[-1])
        self.sent_batches = [
            *self.sent_batches[-200:],
            (content, self.sequence, response.parse_json()),
        ]
        self.sequence += 1
        if self.random.random() < 0.05:
            content, sequence, answer = self.random.choice(self.sent_batches)
            self.api.history.write_event(
                "assertion",
                promise="F7",
                subject=f"{self.path} sequence={sequence} next={self.sequence}",
                expected=answer,
                actual=self.send_batch(
                    content, sequence, ["INVALID_INPUT", "SEQUENCE_CONFLICT"]
                ).parse_json(),
            )


class CalendarEditor:
    """Keeps a calendar of sessions of a few seconds, and changes it close to the time that runs
    have fixed.
    """

    def __init__(
        self,
        api: Api,
        generator: Random,
        name: str,
        start: int,
        end: int,
        get_current_time: Callable[[], int],
    ) -> None:
        self.api, self.random, self.name, self.get_current_time = (
            api,
            generator,
            name,
            get_current_time,
        )
        self.sessions = self.create_sessions(start, end)
        api.fetch_json(f"calendars/{name}", self.encode_sessions(self.sessions))
        api.history.write_event("calendar", name=name, sessions=self.sessions)

    def create_sessions(self, start: int, end: int) -> list[list[int]]:
        sessions = []
        while start < end:
            start += self.random.choice([500, 1000, 3000]) * MILLISECOND
            sessions.append(
                [start, start := start + self.random.choice([4000, 7000, 9300]) * MILLISECOND]
            )
        return sessions

    def encode_sessions(self, sessions: list[list[int]]) -> bytes:
        return (
            "open,close\n"
            + "".join(f"{format_time(start)},{format_time(close)}\n" for start, close in sessions)
        ).encode()

    def change_calendar(self) -> Response:
        body: JsonObject | bytes
        now, sessions = self.get_current_time(), list(self.sessions)
        offset = self.random.uniform(-2, 25) * SECOND
        index = next(
            (index for index, (_, close) in enumerate(sessions) if close > now + offset),
            len(sessions),
        )
        if sessions[-1][1] < now + 150 * SECOND or index + 3 >= len(sessions):
            added = self.create_sessions(sessions[-1][1], sessions[-1][1] + 40 * SECOND)
            sessions, path, body = sessions + added, "sessions", self.encode_sessions(added)
        elif self.random.random() < 0.5 and sessions[index][1] - sessions[index][0] > 3 * SECOND:
            sessions[index] = [
                sessions[index][0],
                sessions[index][1] - self.random.choice([130, 1000, 2250]) * MILLISECOND,
            ]
            path, body = "closures", {"time": format_time(sessions[index][1])}
        else:
            gap_start, gap_end = sessions[index][1], sessions[index + 1][0]
            if gap_end - gap_start > 4 * SECOND:
                sessions.insert(index + 1, [gap_start + SECOND, gap_end - SECOND])
            else:
                del sessions[index + 1]
            path, body = "sessions", self.encode_sessions(sessions[index : index + 3])
        response = self.api.send_request(
            f"calendars/{self.name}/{path}", body, ["INVALID_STATE", "INVALID_ARGUMENT"], timeout=12
        )
        if response.status == 200:
            self.sessions = sessions
            self.api.history.write_event(
                "calendar", start_time=response.start_time, name=self.name, sessions=sessions
            )
        return response
