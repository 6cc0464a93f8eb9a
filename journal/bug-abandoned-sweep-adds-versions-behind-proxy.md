# An abandoned sweep adds versions if a proxy hides the disconnection

Open.

- **Found by:** the developer of [the fence for submissions](bug-abandoned-submission-is-not-fenced.md), a model. Reproduced with a connection that delays the body and stays open, as such a proxy's would.
- **Symptom:** A sweep that was delayed by 5 s added versions 2 and 3 of its flow, after a later definition had become version 1.
- **Cause:** Under the fence, a long sweep would never succeed beside single runs. So its versions are refused only if the gateway sees the disconnection.
- **Workaround:** Check `runs list` after a sweep's timeout.
- **Test:** `known-bugs/abandoned-sweep-adds-versions-behind-proxy/repro.py`.
