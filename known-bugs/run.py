"""Runs the scripts of the open bugs side by side, and expects each to show its bug.

Usage, from the checkout's root: bin/python known-bugs/run.py [SLUG...]
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUG_DIRECTORY = Path(__file__).resolve().parent
JOB_COUNT = 6
TIMEOUT_SECONDS = 420
EXPECTED_OUTCOME = "fails as expected"
OUTCOMES = {0: "passes", 1: EXPECTED_OUTCOME}

# These bugs show on every run. The others depend on timing, so their outcome is only reported.
STRICT_SLUGS: set[str] = {
    "epoch-known-dates-are-visible-early",
    "recovery-keeps-blobs-of-lost-tokens",
    "restart-beside-down-coordinator-has-no-quorum",
}


def run_script(slug: str) -> bool:
    """Returns whether the script's outcome is acceptable."""
    command = [sys.executable, "-B", str(BUG_DIRECTORY / slug / "repro.py")]
    with subprocess.Popen(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        try:
            output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.terminate()  # The script then stops its clusters.
            process.wait()
            output = f"timeout after {TIMEOUT_SECONDS} s"
    outcome = OUTCOMES.get(process.returncode, "script error")
    print(f"{slug}: {outcome}\n    {output.strip()[-400:]}", flush=True)
    return outcome == EXPECTED_OUTCOME or slug not in STRICT_SLUGS


def main() -> int:
    slugs = sys.argv[1:] or sorted(path.parent.name for path in BUG_DIRECTORY.glob("*/repro.py"))
    # Builds once, before the scripts start.
    subprocess.run(["bin/fenceline", "--version"], check=True, stdout=subprocess.DEVNULL)
    with ThreadPoolExecutor(JOB_COUNT) as pool:
        return int(not all(list(pool.map(run_script, slugs))))


if __name__ == "__main__":
    sys.exit(main())
