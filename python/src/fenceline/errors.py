"""Exceptions that carry the server's error codes."""

from collections.abc import Mapping
from typing import Any


class FencelineError(Exception):
    """Base class. `code` is the stable error code, such as `BEYOND_FRONTIER`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class InvalidRequestError(FencelineError):
    """The request or its data is invalid."""


class CompileError(InvalidRequestError):
    """The flow does not compile. The message has the line, the column and a suggestion."""


class NotFoundError(InvalidRequestError):
    """The dataset, snapshot, run or flow does not exist."""


class AccessError(FencelineError):
    """The token is invalid or lacks a permission."""


class ConflictError(FencelineError):
    """The cluster's state rejects the request, as it does for a fenced producer."""


class UnavailableError(FencelineError):
    """A transient condition outlasted the retries. The same call can succeed later."""

    retry_after_seconds: int | None = None
    """When the cluster expects to have room in the user's queue, if that was the cause."""


class RunFailedError(FencelineError):
    """A run failed or was cancelled. `code` is that of its cause."""


_TYPES_BY_CODE: dict[str, type[FencelineError]] = {
    "COMPILE_ERROR": CompileError,
    "RUN_FAILED": RunFailedError,
    "CANCELLED": RunFailedError,
    "INVALID_ARGUMENT": InvalidRequestError,
    "LIMIT_EXCEEDED": InvalidRequestError,
    "INVALID_STATE": ConflictError,
    "UNAUTHENTICATED": AccessError,
    "PERMISSION_DENIED": AccessError,
}
_TYPES_BY_STATUS: dict[int, type[FencelineError]] = {
    400: InvalidRequestError,
    404: NotFoundError,
    409: ConflictError,
}


def create_error(body: Mapping[str, Any], http_status: int = 0) -> FencelineError:
    """Convert the server's error object."""
    error_type = _TYPES_BY_CODE.get(body["code"]) or _TYPES_BY_STATUS.get(
        http_status, UnavailableError if body["retryable"] else FencelineError
    )
    return error_type(body["code"], body["message"])
