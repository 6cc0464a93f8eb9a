# Repeating sink add with --latest wrote the whole history

- **Found by:** a tester (a model), on clients and connectors.
- **Symptom:** A sink that had failed at its first window was added again with `--latest`, and wrote all five windows.
- **Cause:** The repeat kept the first request's start.
- **Fix:** A repeat with `--latest` or `--after` replaces the start of a sink without a cursor.
- **Test:** `KafkaSinkIT.startsAtTheLatestWindowWhenASinkWithoutACursorIsAddedAgain`.
- **Cost:** None.
