"""An update moves the open of a closed session, and its close into the future."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from calendar_updates import DAYS, MINUTE, NOW, check_update, format_sessions
from harness import IS_CONTROL, run_reproduction


def main() -> None:
    offsets, new_offsets = (
        ((30, 90), (-120, -30))
        if "--earlier" in sys.argv
        else ((-120, -30), (-120 if IS_CONTROL else -60, 30))
    )
    event_times = [
        day + (offsets[1] - 5) * MINUTE for day in DAYS if NOW.replace(day=1) <= day < NOW
    ]
    check_update(
        format_sessions(DAYS, offsets, offsets),
        format_sessions(DAYS, offsets, new_offsets),
        event_times,
        NOW.normalize(),
    )


run_reproduction(main)
