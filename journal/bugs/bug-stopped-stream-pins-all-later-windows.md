# A stopped stream kept all later windows of its flow from expiring

- **Found by:** a tester (a model).
- **Symptom:** Backtests with `--retain` over windows after the stop stayed stored for ever.
- **Cause:** A stream pinned its unbounded range at its submission. An on-seal run did the same, and a live reader did so for its input flows.
- **Fix:** Such a run pins the windows before its cursor when it ends. While it runs, none of its windows can be evicted anyway. A live reader pins only its input's published windows. The pins of 0.6.0 stay, because they cannot be told from those of aliases.
- **Test:** `RetentionModelTest`.
- **Cost:** It applies from feature level 4 on.
