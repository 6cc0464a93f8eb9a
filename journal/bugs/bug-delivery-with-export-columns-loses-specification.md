# A delivery that gained an export's columns lost its specification

- **Found by:** a developer, a model, while fixing a related bug.
- **Symptom:** A source with `symbol,event_time,known_time` added `record_id,deleted` after them. Its stored `--null-value` or `--event-time-shift` was dropped.
- **Cause:** Any file with those five columns was read as an export.
- **Fix:** The columns cannot tell the two apart, but the rows can: an export repeats stored rows. If a specification can read the file and would change its rows, the file is still read as an export, but is refused if that would store a row. Applying the specification instead was rejected, because a `--null-value` that was added later would erase exported values.
- **Test:** `SourceSpecIT.asksWhetherAFileWithNewRowsIsAnExportIfTheSourceCanHaveGainedItsColumns`.
- **Cost:** An edited export of such a dataset needs `--key symbol`.
