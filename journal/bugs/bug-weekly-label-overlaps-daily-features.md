# A weekly label contained its daily feature

- **Found by:** a tester, a model.
- **Symptom:** With `horizon=1`, today's return had a correlation of 0.32 with its weekly label on noise.
- **Cause:** The horizon counted the labels' windows from the features' window end, and nothing compared the start of a label's window with the features' as-of time.
- **Fix:** A set is refused if any label's window begins before that time. The error names the least horizon that works. Counting the horizon from the as-of time instead would have changed existing sets silently.
- **Test:** `test_no_label_begins_before_its_features_were_known`.
- **Cost:** `horizon=1` is refused for features with a delay. The manual already asked for 2.
