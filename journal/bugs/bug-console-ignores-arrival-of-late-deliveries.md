# The console ignored when a late delivery arrived

- **Found by:** a tester, a model, in Chromium.
- **Symptom:** A late correction was dated at its known time, and a record that arrived years late was not counted. An older vintage was shown as the newest revision, and the revision that arrived last could be missing from the newest ones.
- **Cause:** The page never read `visible_time`, and assumed that a history is sorted by known time.
- **Fix:** It dates, ranks and counts versions by their visible times, and marks a version that arrived after a newer one as an older vintage.
- **Test:** `test_shows_late_deliveries_by_their_arrival`.
