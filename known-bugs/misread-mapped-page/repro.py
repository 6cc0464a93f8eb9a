"""A disk returns a wrong page once. The check after its use reads the page again, and passes.

This calls `MappedCopy` without a cluster, where the eviction cannot be timed.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, LAUNCHER, check_promise, run_reproduction

PROGRAM = Path(__file__).with_name("MisreadPage.java")
JAVA_COMMAND = """source bin/environment.sh && select_jdk &&
"$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp 'target/launcher/cli/*' "$@"
"""


def main() -> None:
    subprocess.run([LAUNCHER, "--version"], check=True)
    with tempfile.TemporaryDirectory() as directory:
        command = ["bash", "-c", JAVA_COMMAND, "-", str(PROGRAM), directory, str(not IS_CONTROL)]
        value, outcome = subprocess.check_output(command, text=True).split()
    check_promise(value == "1" or outcome == "rejected", f"read {value} instead of 1, unnoticed")


run_reproduction(main)
