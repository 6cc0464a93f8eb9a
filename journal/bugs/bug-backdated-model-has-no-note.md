# A backdated model backtests at an IC of 0.50 on noise, without a note

- **Found by:** a tester, a model.
- **Symptom:** A model that was trained on a whole history is added with `--known-time` of that history's middle. Neither command says anything.
- **Cause:** A model's file does not say what it was trained on, so a stated known time cannot be checked.
- **Fix:** `model add`, and Python's `add_model` without `trained_on`, note a known time in the past. The cluster still stores no receipt, so runs, the Java client and HTTP have no note.
- **Test:** `test_warns_of_a_past_known_time_without_a_receipt`, and `ExamplesIT.modelWithOnlyAKnownDateExistsFromTheEndOfThatDay`.
