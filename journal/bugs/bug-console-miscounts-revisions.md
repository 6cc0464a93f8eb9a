# The console miscounted revisions and late records

- **Found by:** a model that used the console in Chromium.
- **Symptom:** A revised instrument showed "0 of 1,000 records were revised", and delays under 1 ms did not count as late.
- **Cause:** A dataset of over 2 million versions got a default range that only a placeholder showed. `Date.parse` drops the digits below a millisecond.
- **Fix:** The page states the range of its counts, and reads the whole history of up to 50 million versions. Times are compared in nanoseconds.
- **Test:** `test_counts_an_old_revision_and_delays_below_a_millisecond`.
