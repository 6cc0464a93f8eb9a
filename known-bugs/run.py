"""Runs the scripts of the open bugs side by side, and expects each to show its bug.

Usage, from the checkout's root: bin/python known-bugs/run.py [SLUG...]
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUG_DIRECTORY = Path(__file__).resolve().parent
CORES_PER_SCRIPT = 4
TIMEOUT_SECONDS = 420
EXPECTED_OUTCOME = "fails as expected"
OUTCOMES = {0: "passes; if the bug is fixed, replace its script with a test", 1: EXPECTED_OUTCOME}

# These bugs depend on timing, so their scripts may pass. Every other script must show its bug.
INTERMITTENT_SLUGS: set[str] = set()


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
    # Python also exits with 1 if the script cannot start.
    if outcome == EXPECTED_OUTCOME and "VIOLATION:" not in output:
        outcome = "script error"
    print(f"{slug}: {outcome}\n    {output.strip()[-400:]}", flush=True)
    return outcome == EXPECTED_OUTCOME or (process.returncode == 0 and slug in INTERMITTENT_SLUGS)


def main() -> int:
    slugs = sys.argv[1:] or sorted(path.parent.name for path in BUG_DIRECTORY.glob("*/repro.py"))
    # Builds once, before the scripts start.
    subprocess.run(["bin/fenceline", "--version"], check=True, stdout=subprocess.DEVNULL)
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCRIPT)) as pool:
        outcomes = dict(zip(slugs, pool.map(run_script, slugs), strict=True))
    failed_slugs = [slug for slug, is_acceptable in outcomes.items() if not is_acceptable]
    print(f"{len(failed_slugs)} of {len(slugs)} scripts had an unexpected outcome", *failed_slugs)
    return int(bool(failed_slugs))


if __name__ == "__main__":
    sys.exit(main())
