# The split check refused a right adjustment of intraday volume

- **Found by:** a tester (a model), as a regression of [that check](bug-split-proof-accepts-wrong-adjustment.md).
- **Symptom:** With minute bars, `adjust quantity` was refused, and the message advised the wrong direction.
- **Cause:** Five bars on each side compared the heavy minutes before a close with those after the next open.
- **Fix:** Each side covers at least a day, or the longest session.
- **Test:** `test_accepts_an_intraday_volume_that_peaks_before_the_close`.
- **Cost:** Intraday data reaches the limit of 128 MiB for a split sooner, and then only the name is checked.
