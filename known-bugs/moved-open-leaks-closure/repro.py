"""One update moves the passed open of a running session, and closes a later day."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from calendar_updates import DAY, DAYS, MINUTE, NOW, check_update, format_sessions
from harness import IS_CONTROL, run_reproduction


def main() -> None:
    offsets = (-120, 60)
    updated = format_sessions(
        [day for day in DAYS if day != NOW + 3 * DAY], offsets, offsets if IS_CONTROL else (-90, 60)
    )
    check_update(
        format_sessions(DAYS, offsets, offsets), updated, [NOW - 70 * MINUTE], NOW - 30 * MINUTE
    )


run_reproduction(main)
