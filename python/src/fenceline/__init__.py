"""Python client for Fenceline. Start with `connect()`."""

from fenceline.builder import FlowBuilder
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
from fenceline.expressions import Expression, ops
from fenceline.frames import Rows
from fenceline.latest_view import LatestWindowView
from fenceline.producer import Producer
from fenceline.report import SignalReport
from fenceline.results import Results
from fenceline.run import CriticalPath, Run, RunStatus
from fenceline.subscription import Window
from fenceline.summary import summarize_runs
from fenceline.training import TrainingReceipt, TrainingSet

__all__ = [
    "AccessError",
    "Client",
    "CompileError",
    "ConflictError",
    "CriticalPath",
    "Expression",
    "FencelineError",
    "FlowBuilder",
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
    "ops",
    "summarize_runs",
]
