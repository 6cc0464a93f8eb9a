# A stream that starts before its feed has no note on records that miss their bar

Open.

- **Found by:** the developer of [the check for small feeds](bug-delay-guard-skips-small-feed.md), a model. Reproduced.
- **Symptom:** A flow without `delay` started when its feed had one record. Every record arrived 0.5 s after its bar's end, and the stream published 11 empty windows without a note. After ten such records, the same flow is refused.
- **Cause:** `DelayChecker` runs only at submission, and only batch and replay runs get the note on late bars.
- **Workaround:** Set `delay` to the feed's latency.
- **Test:** `known-bugs/stream-before-feed-lacks-late-bar-note/repro.py`.
