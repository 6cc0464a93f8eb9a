"""Runs each call of a Python plug-in in a new, confined child process.

This parent reads neither the requests nor the replies, so no child inherits another call's data.
PythonSandbox.java starts it, and PythonCall.java has the other side of the encoding.
"""

import ast
import ctypes
import datetime
import gc
import hashlib
import importlib.util
import io
import os
import random
import resource
import signal
import struct
import sys
import time
import traceback
import types
from pathlib import Path
from typing import Any, NoReturn

import numpy as np
import numpy.random
import pyarrow as pa
import pyarrow.compute as pc

RESULT, FAILURE, HEARTBEAT = b"\1", b"\2", b"\3"
MAX_MESSAGE_BYTES = 1024
CPU_LIMIT_SECONDS = int(sys.argv[1])
ELAPSED_LIMIT_SECONDS = 10 * CPU_LIMIT_SECONDS
MEMORY_LIMIT_BYTES = 2 << 30
MAX_THREAD_COUNT = 256
OUT_OF_MEMORY_STATUS = 103
SOURCE_NAME = "<plug-in>"
LIBC = ctypes.CDLL("libc.so.6", use_errno=True)

# The x86-64 numbers of the system calls that a child can make, besides clone for a thread.
ALLOWED_CALLS = {
    "read": 0, "write": 1, "close": 3, "stat": 4, "fstat": 5, "lstat": 6, "poll": 7, "lseek": 8,
    "mmap": 9, "mprotect": 10, "munmap": 11, "brk": 12, "rt_sigaction": 13, "rt_sigprocmask": 14,
    "rt_sigreturn": 15, "pread64": 17, "pwrite64": 18, "access": 21, "sched_yield": 24,
    "mremap": 25, "madvise": 28, "getpid": 39, "exit": 60, "uname": 63, "fcntl": 72, "getcwd": 79,
    "readlink": 89, "getuid": 102, "getgid": 104, "geteuid": 107, "getegid": 108,
    "sigaltstack": 131, "gettid": 186, "futex": 202, "sched_getaffinity": 204, "getdents64": 217,
    "clock_gettime": 228, "clock_nanosleep": 230, "exit_group": 231, "openat": 257,
    "newfstatat": 262, "set_robust_list": 273, "getrandom": 318, "rseq": 334,
}  # fmt: skip


def call_prctl(option: int, *arguments: int) -> None:
    padded = (*arguments, 0, 0, 0, 0)[:4]
    if LIBC.prctl(option, *map(ctypes.c_ulong, padded)) != 0:
        raise OSError(ctypes.get_errno(), f"prctl option {option} failed")


def install_seccomp_filter() -> None:
    """Makes each other system call fail with ENOSYS, upon which glibc uses clone for clone3."""
    load, jump_if_equal, jump_if_set, return_action = 0x20, 0x15, 0x45, 0x06
    allow, deny = (return_action, 0, 0, 0x7FFF0000), (return_action, 0, 0, 0x00050000 | 38)
    architecture, clone, clone_thread = 0xC000003E, 56, 0x10000
    program = [(load, 0, 0, 4), (jump_if_equal, 1, 0, architecture), deny, (load, 0, 0, 0)]
    for number in ALLOWED_CALLS.values():
        program += [(jump_if_equal, 0, 1, number), allow]
    program += [(jump_if_equal, 0, 3, clone), (load, 0, 0, 16), (jump_if_set, 0, 1, clone_thread)]
    program += [allow, deny]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in program))
    header = ctypes.create_string_buffer(struct.pack("HP", len(program), ctypes.addressof(code)))
    set_no_new_privileges, set_seccomp, filter_mode = 38, 22, 2
    call_prctl(set_no_new_privileges, 1)
    call_prctl(set_seccomp, filter_mode, ctypes.addressof(header))


def confine_process(reply_bytes: int) -> None:
    for descriptor in (0, 1):
        os.dup2(2, descriptor)
    resource.setrlimit(resource.RLIMIT_CPU, (CPU_LIMIT_SECONDS, CPU_LIMIT_SECONDS + 1))
    for limit, value in (
        (resource.RLIMIT_AS, MEMORY_LIMIT_BYTES),
        (resource.RLIMIT_FSIZE, reply_bytes),
        (resource.RLIMIT_NPROC, MAX_THREAD_COUNT),
        (resource.RLIMIT_CORE, 0),
    ):
        resource.setrlimit(limit, (value, value))
    install_seccomp_filter()


def pin_clock_and_seeds(nanos: int) -> None:
    seconds = nanos / 1e9

    def get_now(cls: Any, tz: datetime.tzinfo | None = None) -> Any:
        return cls.fromtimestamp(seconds) if tz is None else cls.fromtimestamp(seconds, tz)

    for name in ("time", "monotonic", "perf_counter", "process_time"):
        setattr(time, name, lambda: seconds)
        setattr(time, name + "_ns", lambda: nanos)
    # The classes are immutable, and a subclass would not be the type that libraries have imported.
    for owner, name in (
        (datetime.date, "today"),
        (datetime.datetime, "now"),
        (datetime.datetime, "utcnow"),
    ):
        gc.get_referents(owner.__dict__)[0][name] = classmethod(get_now)
        ctypes.pythonapi.PyType_Modified(ctypes.py_object(owner))
    random.seed(nanos)
    np.random.seed(random.getrandbits(32))
    read_bytes = random.Random(random.getrandbits(64)).randbytes
    for module, name in ((os, "urandom"), (random, "_urandom")):
        setattr(module, name, read_bytes)


def read_array(stream: io.BytesIO, dtype: str) -> np.ndarray:
    (length,) = struct.unpack("<i", stream.read(4))
    return np.frombuffer(stream.read(length * np.dtype(dtype).itemsize), dtype)


def read_strings(stream: io.BytesIO) -> pa.Array:
    offsets = read_array(stream, "<i4")
    content = pa.py_buffer(stream.read(offsets[-1]))
    return pa.StringArray.from_buffers(len(offsets) - 1, pa.py_buffer(offsets), content)


def build_table(
    bar_ends: np.ndarray, keys: pa.Array, arguments: list[str], cells: np.ndarray
) -> pa.Table:
    cells = cells.reshape(len(arguments), -1)
    rows = np.flatnonzero(~np.isnan(cells[0]))
    bar_indexes, key_indexes = np.divmod(rows.astype(np.int32), len(keys))
    columns = {
        "bar_end": pa.array(bar_ends[bar_indexes], pa.timestamp("ns", "UTC")),
        "key": pa.DictionaryArray.from_arrays(key_indexes, keys),
    }
    for name, values in zip(arguments, cells, strict=True):
        columns[name] = pa.array(values[rows], from_pandas=True)
    return pa.table(columns)


def align_outputs(result: Any, keys: pa.Array, outputs: list[str]) -> np.ndarray:
    """Returns a row for each of `outputs`, with a value for each of `keys`."""
    table = pa.table(result)
    missing = [name for name in ("key", *outputs) if name not in table.column_names]
    if missing:
        raise ValueError(f"the result lacks the columns {missing}")
    indexes = pc.index_in(table["key"].cast(pa.string()), keys)
    if indexes.null_count or len(indexes.unique()) < len(indexes):
        raise ValueError("the result repeats a key, or has one that is not in the table")
    values = np.full((len(outputs), len(keys)), np.nan)
    for row, name in zip(values, outputs, strict=True):
        row[indexes.to_numpy()] = table[name].cast(pa.float64()).to_numpy()
    return values


def call_function(request: io.BytesIO) -> bytes:
    (source, name), arguments, option_names, outputs = (
        read_strings(request).to_pylist() for _ in range(4)
    )
    tree = ast.parse(source.removeprefix("\ufeff"), SOURCE_NAME)
    code = compile(tree, SOURCE_NAME, "exec")
    if not any(isinstance(each, ast.FunctionDef) and each.name == name for each in tree.body):
        raise NameError(f"the file defines no function '{name}'")
    keys, bar_ends = read_strings(request), read_array(request, "<i8")
    if len(bar_ends) == 0:
        return b""
    options = {
        option: int(value) if value.is_integer() else float(value)
        for option, value in zip(option_names, read_array(request, "<f8"), strict=True)
    }
    table = build_table(bar_ends, keys, arguments, read_array(request, "<f8"))
    pin_clock_and_seeds(int(bar_ends[-1]))
    module = sys.modules["plugin"] = types.ModuleType("plugin")
    exec(code, module.__dict__)
    return align_outputs(getattr(module, name)(table, **options), keys, outputs).tobytes()


def describe_exception(error: BaseException) -> str:
    frames = traceback.walk_tb(error.__traceback__)
    lines = [line for frame, line in frames if frame.f_code.co_filename == SOURCE_NAME]
    location = f" at line {lines[-1]}" if lines else ""
    return f"raised {type(error).__name__}{location}: {error}"


def run_child(request_bytes: int, reply_file: int, reply_bytes: int) -> NoReturn:
    status = 1
    try:
        request = io.BytesIO(sys.stdin.buffer.read(request_bytes))
        confine_process(reply_bytes)
        try:
            message, values = "", call_function(request)
        except MemoryError:
            raise
        except BaseException as error:
            message, values = describe_exception(error), b""
        text = message.encode(errors="replace")[:MAX_MESSAGE_BYTES]
        os.pwrite(reply_file, text.ljust(MAX_MESSAGE_BYTES) + values, 0)
        status = 0
    except MemoryError:
        status = OUT_OF_MEMORY_STATUS
    finally:
        os._exit(status)


def describe_exit(status: int, cpu_seconds: float) -> str | None:
    if status == 0:
        return None
    if status == -signal.SIGXCPU or cpu_seconds >= CPU_LIMIT_SECONDS:
        return f"did not return within {CPU_LIMIT_SECONDS} s of CPU time"
    if status in (-signal.SIGKILL, -signal.SIGTERM):
        # A child cannot send a signal, so the host ended it. Without a reply, the task is retried.
        sys.exit(1)
    if status == OUT_OF_MEMORY_STATUS:
        return f"exhausted its {MEMORY_LIMIT_BYTES >> 20} MiB of memory"
    return f"ended its process with status {status}"


def wait_for_child(pid: int) -> str | int:
    """Returns why the child gave no reply, or else its peak of resident bytes.

    The timeout counts polls, so a pause uses only one.
    """
    for _ in range(ELAPSED_LIMIT_SECONDS):
        signal.sigtimedwait([signal.SIGCHLD], 1)
        ended_pid, wait_status, usage = os.wait4(pid, os.WNOHANG)
        if ended_pid:
            status = os.waitstatus_to_exitcode(wait_status)
            return describe_exit(status, usage.ru_utime + usage.ru_stime) or usage.ru_maxrss << 10
        os.write(1, HEARTBEAT)
    return f"did not return within {ELAPSED_LIMIT_SECONDS} s"


def serve_call(request_bytes: int, reply_bytes: int) -> str | None:
    # The conda builds of Python lack os.memfd_create.
    reply_file = LIBC.memfd_create(b"reply", 0)
    os.pwrite(reply_file, b"ended its process", 0)
    os.ftruncate(reply_file, reply_bytes)
    pid = os.fork()
    if pid == 0:
        run_child(request_bytes, reply_file, reply_bytes)
    outcome = wait_for_child(pid)
    if isinstance(outcome, int):
        os.write(1, RESULT + outcome.to_bytes(8, "big"))
        offset = 0
        while offset < reply_bytes:
            offset += os.sendfile(1, reply_file, offset, reply_bytes - offset)
    os.close(reply_file)
    return None if isinstance(outcome, int) else outcome


def hash_environment() -> bytes:
    patterns = ("conda-meta/*.json", "lib/python3*/site-packages/*.dist-info")
    packages = sorted(path.name for pattern in patterns for path in Path("/env").glob(pattern))
    return hashlib.sha256(repr((packages, os.confstr("CS_GNU_LIBC_VERSION"))).encode()).digest()


def load_pandas() -> None:
    """Runs common operations once, because each child would repeat their lazy imports."""
    table = build_table(np.arange(3), pa.array(["A", "B"]), ["x"], np.arange(6.0))
    frame = table.to_pandas(use_threads=False)
    matrix = frame.pivot(index="bar_end", columns="key", values="x").dropna(axis=1)
    np.linalg.svd((matrix - matrix.mean()).to_numpy())
    frame.merge(frame.groupby("key", observed=True).x.std().reset_index(), on="key")


def prepare_parent() -> None:
    """Loads what each child would load, and checks that a child can be confined."""
    features = importlib.import_module("numpy._core._multiarray_umath").__cpu_features__
    if not (features["AVX2"] and features["FMA3"]) or features["X86_V4"]:
        sys.exit("Python needs NumPy 2.4 or later, and a processor with AVX2 and FMA")
    if importlib.util.find_spec("pandas"):
        load_pandas()
    keys = pa.array(["A"])
    align_outputs(build_table(np.zeros(1, np.int64), keys, ["x"], np.zeros(1)), keys, ["x"])
    set_dumpable = 4
    call_prctl(set_dumpable, 0)
    if os.fork() == 0:
        install_seccomp_filter()
        os._exit(0)
    if os.wait()[1] != 0:
        sys.exit("Python needs a kernel with seccomp filters")
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])


def serve_calls() -> None:
    prepare_parent()
    gc.freeze()
    os.dup2(os.open("/dev/null", os.O_RDWR), 2)
    os.write(1, hash_environment())
    while lengths := os.read(0, 8):
        failure = serve_call(*struct.unpack(">ii", lengths))
        if failure is not None:
            os.write(1, FAILURE + struct.pack(">H", len(failure)) + failure.encode())
            return


serve_calls()
