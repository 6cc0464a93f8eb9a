"""Python client for Fenceline. Start with `connect()`."""

from fenceline.client import Client, RunOptions, connect
from fenceline.errors import (
    AccessError,
    CompileError,
    ConflictError,
    FencelineError,
    InvalidRequestError,
    NotFoundError,
    RunFailedError,
    UnavailableError,
)
from fenceline.frames import Rows
from fenceline.latest_view import LatestWindowView
from fenceline.producer import Producer
from fenceline.report import SignalReport
from fenceline.results import Results
from fenceline.run import CriticalPath, Run, RunStatus
from fenceline.subscription import Window
from fenceline.training import TrainingReceipt, TrainingSet

__all__ = [
    "AccessError",
    "Client",
    "CompileError",
    "ConflictError",
    "CriticalPath",
    "FencelineError",
    "InvalidRequestError",
    "LatestWindowView",
    "NotFoundError",
    "Producer",
    "Results",
    "Rows",
    "Run",
    "RunFailedError",
    "RunOptions",
    "RunStatus",
    "SignalReport",
    "TrainingReceipt",
    "TrainingSet",
    "UnavailableError",
    "Window",
    "connect",
]
