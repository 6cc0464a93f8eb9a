"""Loads a flow and the files that it includes."""

import os
import posixpath
import re
from pathlib import Path
from typing import TypeAlias

from fenceline.encoding import Json

Flow: TypeAlias = str | os.PathLike[str]
"""A flow's text, which has several lines, or the path of its file."""

_INCLUDE_PATTERN = re.compile(r'^\s*include\s*"([^"\n]+\.flow)"', re.MULTILINE)


def load_flow(flow: Flow) -> Json:
    """Return the request form of `flow`. Text includes files from the working directory."""
    if isinstance(flow, str) and "\n" in flow:
        file, text = Path("flow"), flow
    else:
        file = Path(flow)
        text = file.read_text(encoding="utf-8-sig")
    return {"text": text, "file_name": str(file), "includes": _read_includes(file.parent, text)}


def _read_includes(directory: Path, flow_text: str) -> dict[str, str]:
    """Skip missing files, which the compiler reports with their line and column."""
    includes: dict[str, str] = {}
    pending = [("", flow_text)]
    while pending:
        including_path, text = pending.pop()
        for name in _INCLUDE_PATTERN.findall(text):
            path = posixpath.normpath(posixpath.join(posixpath.dirname(including_path), name))
            if path not in includes and (directory / path).is_file():
                includes[path] = (directory / path).read_text(encoding="utf-8-sig")
                pending.append((path, includes[path]))
    return includes
