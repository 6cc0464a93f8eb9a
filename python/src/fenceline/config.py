"""Reads `client.json`."""

import json
import os
from dataclasses import dataclass, field
from pathlib import Path

from fenceline.errors import InvalidRequestError

_FORMAT_VERSION = 1
_DEFAULT_PATH = "~/.fenceline/cluster/client.json"


@dataclass(frozen=True)
class ClientConfig:
    """Where a cluster is, and how to authenticate to it."""

    gateways: list[str]
    token: str = field(repr=False)
    ca_certificate: str | None


def read_config(path: str | os.PathLike[str] | None) -> ClientConfig:
    """Read `path`, else the file that FENCELINE_CONFIG names, else the local cluster's."""
    file = Path(path or os.environ.get("FENCELINE_CONFIG") or _DEFAULT_PATH).expanduser()
    try:
        content = json.loads(file.read_bytes())
    except FileNotFoundError:
        raise InvalidRequestError(
            "INVALID_ARGUMENT",
            f"No cluster configuration at {file}. Start a local cluster with "
            "'fenceline cluster up', or pass the path of a client.json",
        ) from None
    except ValueError:
        content = None
    match content:
        case {"format_version": version, "gateways": [_, *_] as urls, "token": str(token)} if (
            version == _FORMAT_VERSION
        ):
            gateways = [url.rstrip("/") for url in urls]
            return ClientConfig(gateways, token, content.get("ca_certificate"))
    raise InvalidRequestError(
        "INVALID_ARGUMENT",
        f"{file} is not a JSON object with format_version={_FORMAT_VERSION}, gateways and token",
    )
