"""Runs the scripts of the open bugs, which are expected to fail, and reports each outcome.

It fails only if a script cannot start. Run it from the checkout's root, with bin/python.
"""

import argparse
import os
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUG_DIRECTORY = Path(__file__).resolve().parent
CORES_PER_SCRIPT = 4
SCRIPT_TIMEOUT_SECONDS = 900
STOP_TIMEOUT_SECONDS = 60
OUTCOMES = {
    0: "passes; if the bug is fixed, replace its script with a test",
    1: "fails as expected",
}


def create_command(slug: str) -> list[str]:
    return [sys.executable, "-B", str(BUG_DIRECTORY / slug / "repro.py")]


def check_start(slug: str) -> bool:
    """Returns whether the script reaches its main function."""
    result = subprocess.run(
        [*create_command(slug), "--check-start"], capture_output=True, text=True
    )
    if result.returncode:
        print(f"{slug}: cannot start\n{result.stderr}", flush=True)
    return result.returncode == 0


def run_script(slug: str, deadline: float) -> str:
    """Returns the script's outcome. `deadline` is a monotonic time."""
    timeout_seconds = min(SCRIPT_TIMEOUT_SECONDS, deadline - time.monotonic())
    if timeout_seconds <= 0:
        return "not run"
    with subprocess.Popen(
        create_command(slug),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        try:
            output, _ = process.communicate(timeout=timeout_seconds)
            outcome = OUTCOMES.get(process.returncode, "script error or missing prerequisite")
        except subprocess.TimeoutExpired:
            stop_script(process)
            output, outcome = "", "timeout"
    print(f"{slug}: {outcome}\n    {output.strip()[-400:]}".rstrip(), flush=True)
    return outcome


def stop_script(process: subprocess.Popen[str]) -> None:
    process.terminate()  # The script then stops its clusters.
    try:
        process.communicate(timeout=STOP_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()


def list_slugs() -> list[str]:
    """Starts at a script that the commit selects, so that successive commits cover all."""
    slugs = sorted(path.parent.name for path in BUG_DIRECTORY.glob("*/repro.py"))
    commit = subprocess.run(["git", "rev-parse", "HEAD"], capture_output=True, text=True)
    first_index = int(commit.stdout, 16) % len(slugs) if slugs and not commit.returncode else 0
    return slugs[first_index:] + slugs[:first_index]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("slugs", nargs="*", help="default: all")
    parser.add_argument("--time-limit-s", type=float, default=120, help="for all; 0 for none")
    options = parser.parse_args()
    slugs = options.slugs or list_slugs()
    # Builds once, before the scripts start.
    subprocess.run(["bin/fenceline", "--version"], check=True, stdout=subprocess.DEVNULL)
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCRIPT)) as pool:
        if not all(list(pool.map(check_start, slugs))):
            return 1
        deadline = time.monotonic() + (options.time_limit_s or float("inf"))
        counts = Counter(pool.map(lambda slug: run_script(slug, deadline), slugs))
    for outcome, count in counts.most_common():
        print(f"{count} of {len(slugs)}: {outcome}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
