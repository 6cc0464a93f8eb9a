# `check-stop` counts copies that are corrupt

Open.

- **Found by:** the operator tester, a model.
- **Symptom:** With both other copies corrupt since their last scrub, the store with the intact one is safe to stop, and reads then fail until it is back.
- **Cause:** Copies are confirmed by their index entries.
- **Tried:** Drains and surplus deletions, which lose a copy for good, now read the others. Doing so in `check-stop` would read every byte of the store three times in one request.
