"""Orders the Java test classes by their recorded durations, and reports the measured ones."""

import re
from pathlib import Path

DURATIONS_FILE = Path(__file__).with_name("slowest-classes.txt")
REPORTED_CLASS_COUNT = 50
CLASS_RESULT = re.compile(r"Time elapsed: ([\d.]+) s.* -- in [\w.]*\.(\w+)$", re.MULTILINE)


def write_run_order(statistics_name: str) -> list[str]:
    """Writes Surefire's statistics in each module, and returns the Maven options that use them.

    Surefire then starts the classes of DURATIONS_FILE first, in descending order of duration.
    """
    rows = (line.split() for line in DURATIONS_FILE.read_text().splitlines())
    seconds_by_class = {class_name: int(seconds) for seconds, _, class_name in rows}
    for source_directory in Path().glob("*/src/test/java"):
        lines = []
        # Surefire would start a class without statistics before all others.
        for file in sorted(source_directory.rglob("*.java")):
            class_name = ".".join(file.relative_to(source_directory).with_suffix("").parts)
            lines.append(f"1,{1000 * seconds_by_class.get(file.stem, 1)},{class_name},all\n")
        (source_directory.parents[2] / f".surefire-{statistics_name}").write_text("".join(lines))
    return [
        "-Dsurefire.runOrder=balanced",
        f"-Dsurefire.runOrder.statisticsFile.checksum={statistics_name}",
    ]


def format_slowest_classes(maven_log: str) -> str:
    """Returns the slowest classes of maven_log, in the format of DURATIONS_FILE."""
    durations = [(float(seconds), name) for seconds, name in CLASS_RESULT.findall(maven_log)]
    slowest = sorted(durations, reverse=True)[:REPORTED_CLASS_COUNT]
    return "\n".join(f"{seconds:4.0f} s {name}" for seconds, name in slowest)
