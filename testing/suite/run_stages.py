"""Builds once, and runs the linters and all tests in concurrent stages. bin/test calls this.

journal/test-suite.md has the measurements behind the stages and the fork counts.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TextIO

from class_durations import format_slowest_classes, write_run_order
from node_archive import record_node_archive

OUTPUT_DIRECTORY = Path("target/test-suite").absolute()
MAVEN = ["mvn", "-B", "--no-transfer-progress", "-Dstyle.color=never"]
BYTES_PER_CORE = 2 << 30
CORES_PER_STAGE = 4
CORES_PER_CLUSTER = 3
CORES_PER_UNIT_FORK = 10
# Surefire's timeout covers all classes of one fork, so the forks divide this.
TOTAL_FORK_TIMEOUT_SECONDS = 8 * 3600

CLOSING_LINE = re.compile(r"\[\w+\] (Tests run: [^-]*|BUILD \w+)$|=+ .* in [\d.]+s.* =+$")
# Surefire's failed methods, its classes whose JVM crashed, and pytest's failures.
FAILED_TEST_LINE = re.compile(
    r"\[ERROR\] (.*<<< (FAILURE|ERROR)!|[\w.]+(Test|IT))$|(FAILED|ERROR) python/"
)

session_ids: set[int] = set()


def run_in_session(command: list[str], log: TextIO) -> int:
    """Linux divides the CPU between sessions, and each node of a test cluster has its own.

    So stages that shared one session would together get as little CPU time as a single node.
    """
    process = subprocess.Popen(
        command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
    )
    session_ids.add(process.pid)
    exit_code = process.wait()
    session_ids.remove(process.pid)
    return exit_code


def interrupt_sessions(signal_number: int, _frame: object) -> None:
    """Sends SIGINT, on which pytest stops its clusters."""
    for session_id in list(session_ids):
        with suppress(ProcessLookupError):
            os.killpg(session_id, signal.SIGINT)
    if threading.active_count() > 1:
        # An ordinary exit would wait for the pool's threads, which would start further commands.
        os._exit(128 + signal_number)
    sys.exit(128 + signal_number)


@dataclass(frozen=True)
class Stage:
    name: str
    commands: list[list[str]]

    def read_log(self) -> str:
        return self.get_log_file().read_text(errors="replace")

    def get_log_file(self) -> Path:
        return OUTPUT_DIRECTORY / f"{self.name}.log"

    def run_commands(self) -> bool:
        """Runs every command, and returns whether all passed. Prints the log of a failure."""
        start_seconds = time.monotonic()
        with self.get_log_file().open("w") as log:
            exit_codes = [run_in_session(command, log) for command in self.commands]
        # With --fail-never, Maven tests the modules after a failed one, but exits with 0.
        has_passed = not any(exit_codes) and (
            not any("--fail-never" in command for command in self.commands)
            or "[INFO] BUILD SUCCESS" in self.read_log()
        )
        status = f"{self.name} {'passed' if has_passed else 'FAILED'}"
        print(
            f"{'' if has_passed else self.read_log()}"
            f"{status} after {time.monotonic() - start_seconds:.0f} s",
            flush=True,
        )
        return has_passed


def count_usable_cores() -> int:
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(1, min(len(os.sched_getaffinity(0)), memory_bytes // BYTES_PER_CORE))


def create_java_stage(name: str, pattern: str, fork_count: int, *options: str) -> Stage:
    command = [
        *MAVEN,
        *("--fail-never", "-Dquick", "-Pprebuilt", f"-Dtest={pattern}", f"-DtempDir={name}"),
        f"-DforkCount={fork_count}",
        f"-Dfork.timeout.seconds={TOTAL_FORK_TIMEOUT_SECONDS // fork_count}",
        *write_run_order(name),
        *options,
        "test",
    ]
    return Stage(name, [command])


def create_python_stage(name: str, *arguments: str) -> Stage:
    options = ["--timeout=900", "--durations=5", "-rfEs", "-p", "no:cacheprovider"]
    return Stage(name, [[sys.executable, "-m", "pytest", *options, *arguments]])


def create_stages(core_count: int, node_options_file: Path) -> list[Stage]:
    """Returns the stages in the order of their start, which is the longest first."""
    unit_fork_count = max(1, core_count // CORES_PER_UNIT_FORK)
    console_files = sorted(map(str, Path("python/tests").glob("test_console*.py")))
    return [
        create_java_stage(
            "integration-tests",
            "*IT",
            max(1, core_count // CORES_PER_CLUSTER),
            f"-Dfenceline.nodeOptionsFile={node_options_file}",
        ),
        create_python_stage("python-tests", "python", *(f"--ignore={f}" for f in console_files)),
        create_java_stage("unit-tests", "*Test", unit_fork_count, f"--threads={unit_fork_count}"),
        create_python_stage("console-tests", *console_files),
        Stage(
            "java-linters",
            [
                [
                    *MAVEN,
                    f"--threads={unit_fork_count}",
                    "-Doutput.directory=target/lint",
                    "--fail-at-end",
                    *("spotless:check", "test-compile"),
                ]
            ],
        ),
        Stage(
            "other-linters",
            [
                [sys.executable, "-m", "ruff", "format", "--check"],
                [sys.executable, "-m", "ruff", "check"],
                [sys.executable, "-m", "mypy"],
                [sys.executable, "bin/check-mutations", "--dry-run"],
                [sys.executable, "bin/check-links"],
            ],
        ),
    ]


def print_summary(stages: list[Stage]) -> None:
    logs = {stage.name: stage.read_log() for stage in stages}
    all_logs = "\n".join(logs.values())
    print("\nSlowest classes:", format_slowest_classes(all_logs), sep="\n")
    for name, log in logs.items():
        if closing_lines := list(filter(CLOSING_LINE.match, log.splitlines())):
            print(f"\n{name}:", *closing_lines, sep="\n")
    failure_lines = dict.fromkeys(filter(FAILED_TEST_LINE.match, all_logs.splitlines()))
    if failure_lines:
        print("\nFailed tests:", *failure_lines, sep="\n")


def main() -> int:
    start_seconds = time.monotonic()
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, interrupt_sessions)
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    OUTPUT_DIRECTORY.mkdir(parents=True)
    build = Stage(
        "build",
        [
            [*MAVEN, "--threads=1C", "-Dquick", "-DskipTests", "verify"],
            ["bin/fenceline", "--version"],
            # Installs the S3 server, which the tests of the object store start.
            ["bin/minio", "--version"],
        ],
    )
    if not build.run_commands():
        return 1

    core_count = count_usable_cores()
    stages = create_stages(core_count, record_node_archive(OUTPUT_DIRECTORY))
    print(f"Testing on {core_count} cores. The logs are in {OUTPUT_DIRECTORY}.", flush=True)
    with ThreadPoolExecutor(max(1, core_count // CORES_PER_STAGE)) as pool:
        outcomes = list(pool.map(Stage.run_commands, stages))

    print_summary(stages)
    failed_names = [
        stage.name for stage, has_passed in zip(stages, outcomes, strict=True) if not has_passed
    ]
    result = f"FAILED: {', '.join(failed_names)}" if failed_names else "All stages passed"
    print(f"\n{result} ({time.monotonic() - start_seconds:.0f} s)")
    return int(bool(failed_names))


if __name__ == "__main__":
    sys.exit(main())
