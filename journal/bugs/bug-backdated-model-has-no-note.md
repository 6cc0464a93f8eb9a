# A backdated model backtests at an IC of 0.50 on noise, without a note

- **Found by:** a tester, a model.
- **Symptom:** A model that was trained on a whole history is added with `--known-time` of that history's middle. Neither command says anything.
- **Cause:** A model's file does not say what it was trained on, so a stated known time cannot be checked.
- **Fix:** `model add`, and Python's `add_model` without `trained_on`, note a known time in the past. Every run with a past window now has a note on each such model too, whatever its client. A refusal is impossible: a model that was really trained at that time has the same file and request.
- **Test:** `test_run_notes_a_model_with_a_stated_known_time`, `test_warns_of_a_past_known_time_without_a_receipt`, and `ExamplesIT.modelWithOnlyAKnownDateExistsFromTheEndOfThatDay`.
- **Cost:** The cluster stores no receipt, so a model with one has the note too. A run with past windows over a live model costs one more catalog read.
