# A label ended before its features were known

- **Found by:** a tester, a model.
- **Symptom:** With `delay 3d` and `horizon=2`, each label had ended a day before its features' as-of time.
- **Cause:** The horizon counted the labels' windows from the features' window end, and nothing compared the start of a label's window with the features' as-of time.
- **Fix:** A set is refused if any label's window begins before that time. The error names the least horizon that works. Counting the horizon from the as-of time instead would have changed existing sets silently.
- **Test:** `test_no_label_begins_before_its_features_were_known`.
- **Cost:** `horizon=1` is refused for features with a delay. The manual already asked for 2.
