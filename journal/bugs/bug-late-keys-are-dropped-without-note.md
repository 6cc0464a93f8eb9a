# A missing `delay` dropped most keys without a note

- **Found by:** a tester, a model.
- **Symptom:** A vendor became late for 19 of 20 keys. A run over only the late days ranked one key, and had no note.
- **Cause:** The refusal sampled the whole dataset, and the note needed all of a bar's records to be late.
- **Fix:** The refusal also judges the run's range, and samples that range by itself if the dataset's sample has under 100 records in it. A note names 10% or more late records, or a key whose sampled records are all late.
- **Test:** `RunDefaultsIT.judgesTheDelayByTheRecordsOfTheRunsRange`.
- **Cost:** The first run of a flow without a delay over a short range of a long dataset reads about 16 MiB of its segments, or two of them. A flow with a delay reads nothing more.
