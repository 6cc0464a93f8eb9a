"""Loads a flow and the files that it includes."""

import os
import posixpath
import re
from pathlib import Path
from typing import TypeAlias

from fenceline.builder import FlowBuilder
from fenceline.encoding import Json
from fenceline.errors import InvalidRequestError

Flow: TypeAlias = str | os.PathLike[str] | FlowBuilder
"""A flow's text, which has several lines, the path of its file, or its builder."""

# The paths that the compiler accepts. It resolves the includes again in the uploaded texts, so a
# file that this pattern missed would be a compile error, and never a different flow.
_INCLUDE_PATTERN = re.compile(
    r'^[\s\ufeff]*include[ \t\r\f\ufeff]*"(?!/)((?:\\"|[^"\\:\x00-\x1f])*\.flow)"', re.MULTILINE
)


def load_flow(flow: Flow) -> Json:
    """Return the request form of `flow`. Text includes files from the working directory."""
    if isinstance(flow, FlowBuilder) or (isinstance(flow, str) and "\n" in flow):
        file, text = Path("flow"), str(flow)
    else:
        file = Path(flow)
        text = _read_source(file)
    return {"text": text, "file_name": str(file), "includes": _read_includes(file.parent, text)}


def _read_includes(directory: Path, flow_text: str) -> dict[str, str]:
    """Skip missing files, which the compiler reports with their line and column."""
    includes: dict[str, str] = {}
    pending = [("", flow_text)]
    while pending:
        including_path, text = pending.pop()
        for literal in _INCLUDE_PATTERN.findall(text):
            name = literal.replace('\\"', '"')
            path = posixpath.normpath(posixpath.join(posixpath.dirname(including_path), name))
            if path not in includes and (directory / path).is_file():
                includes[path] = _read_source(directory / path)
                pending.append((path, includes[path]))
    return includes


def _read_source(file: Path) -> str:
    """Keep carriage returns, which the compiler reads as spaces and text mode as line breaks."""
    try:
        return file.read_bytes().decode("utf-8-sig")
    except (OSError, UnicodeDecodeError) as error:
        raise InvalidRequestError("INVALID_ARGUMENT", f"Cannot read flow {file}: {error}") from None
