# One unknown schema id stopped a source for good

- **Found by:** a tester (a model), in a code review.
- **Symptom:** Neither `--skip-invalid` nor `kafka resume` passed a damaged value that started with a zero byte.
- **Cause:** An error's code decided whether its record could be skipped, and no command overrode that.
- **Fix:** A session stores the record at which it fails (`BlockingRecords`), and `kafka resume` drops that one record, whatever the code. `--skip-invalid` still stops there, because a wrong or lagging registry also answers 404. A registry that does not answer names no record. A stopped source is a warning in the cluster's status.
- **Test:** `KafkaContinuityIT.resumeSkipsOnlyTheRecordThatTheErrorNames`.
- **Cost:** Each such record needs one command.
