# A version's subscription ended normally beside a running stream

- **Found by:** a tester of live mode, a model.
- **Symptom:** A second stream was started, and the first stopped. `--follow` exited with 0 before `--to`.
- **Cause:** The streams left [a gap](bug-alias-release-fails-subscribers-of-delayed-flow.md). The session looked for it only before published windows, and before the stream that was the newest when it began.
- **Fix:** It also fails at a gap before any running stream of the version.
- **Test:** `StreamHandoverIT.versionSubscriberFailsAtAGapBeforeALaterStream`.
- **Cost:** None.
