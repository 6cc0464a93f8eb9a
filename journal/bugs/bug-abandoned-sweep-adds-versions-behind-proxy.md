# An abandoned sweep added versions if a proxy hid the disconnection

- **Found by:** the developer of [the fence for submissions](bug-abandoned-submission-is-not-fenced.md), a model. Reproduced with a connection that delays the body and stays open, as such a proxy's would.
- **Symptom:** A sweep that was delayed by 5 s added versions 2 and 3 of its flow, after a later definition had become version 1.
- **Cause:** A sweep did not claim its flow's name, because single runs could overtake the long planning of every repeat.
- **Fix:** A sweep claims the name after its runs have started, and before its first version. If it is overtaken, its repeat finds those runs by their `sweep_id` and compiles only one combination, so it claims the name at once. The repeat of a single run now claims it too.
- **Test:** `AbandonedRequestIT.delayedSweepAddsVersionsOnlyIfItsClientRepeatsIt`.
- **Cost:** One more compilation and catalog write for each sweep. An abandoned sweep still starts its runs. As for a single run, versions after a successful claim are refused only if the gateway sees the disconnection.
