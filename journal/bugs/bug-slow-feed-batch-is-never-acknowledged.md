# A batch whose check takes over 4 s is stored, but never acknowledged

Open. Its script no longer shows it, because record indexes have made that batch's check take under a second. The cause was not changed.

- **Found by:** a tester, a model.
- **Symptom:** `append_frame` and `flush()` each failed after 30 s, although the rows were stored.
- **Cause:** Both clients abandon an append after 4 s, and `FeedAppender` checks a repeat again before it looks for its result. This is inferred from the code.
- **Test:** `known-bugs/slow-feed-batch-is-never-acknowledged`, which needs a slower check to fail.
