# A corrected calendar kept the month ends of its wrong file

- **Found by:** a tester, a model.
- **Symptom:** After `calendar update` had added 29 February and removed Good Friday, `window month` had two windows in February and none in March.
- **Cause:** A regression of [keeping the values of begun sessions](bug-closure-known-before-it-was-recorded.md), which treated a correction as news.
- **Fix:** An update that starts in the past keeps only the values that a run has used, as in 0.4.0. `calendar close` and updates of the future are unchanged.
- **Test:** `test_update_corrects_the_past_month_ends`.
