# Late-row segments are never merged

Open. Found by the journal; [Late rows in compacted segments](../late-rows.md) has the measurements.

It costs time and changes no result. A compaction replaces one contiguous range of the append order, which replay and export rely on, and the late rows of different compactions are not contiguous. Merging them needs a new manifest format, and was not attempted. `known-bugs/late-row-segments-are-not-merged/repro.py` shows it.
