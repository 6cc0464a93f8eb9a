# `asof` and `previous` keep all windows of an input flow within `max_age`

Open.

**Found by:** a developer, a model, while fixing [`latest`](bug-live-reader-of-flow-exhausts-record-memory.md).

**How it showed:** With a 300 MiB heap, a stream with `asof(f.x, 1d)` failed with `LIMIT_EXCEEDED` after 17 minutes of one-second windows of 8,000 keys.

**Cause:** These joins reach a key's row in any older window, so the expiry of `latest` would give wrong values. A dataset's old rows are read again from its segments and key tails, which a stream does not keep for a flow.

**Why it is open:** It needs an expiry for each key, or key tails for flows. An error in either would publish wrong values, and neither was built.

**Test:** `known-bugs/asof-of-flow-exhausts-record-memory/repro.py`.
