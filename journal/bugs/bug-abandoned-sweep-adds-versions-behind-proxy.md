# An abandoned sweep added versions if a proxy hid the disconnection

- **Found by:** the developer of [the fence for submissions](bug-abandoned-submission-is-not-fenced.md), a model. Reproduced with a connection that delays the body and stays open, as such a proxy's would.
- **Symptom:** A sweep that was delayed by 5 s added versions 2 and 3 of its flow, after a later definition had become version 1.
- **Cause:** A sweep did not claim its flow's name, because single runs could overtake the long planning of every repeat.
- **Fix:** A sweep claims the name after its runs have started, and before its first version. If it is overtaken, its repeat finds those runs by their `sweep_id` and compiles only one combination, so it claims the name at once. The repeat of a single run now claims it too.
- **Test:** `AbandonedRequestIT.delayedSweepAddsVersionsOnlyIfItsClientRepeatsIt`.
- **Cost:** One more compilation and catalog write for each sweep. An abandoned sweep still starts its runs. As for a single run, versions after a successful claim are refused only if the gateway sees the disconnection.

## A gateway that pauses

Since 0.6.0 one fenced command adds all versions, so a pause after the gateway has read the request is covered by the request's arrival time. A pause before that was not: the request waited in the socket, seemed new, and the proxy kept its connection open. That holds for every change, and was reproduced with a sweep and `SIGSTOP`.

| Option | Outcome |
|---|---|
| The client sends a deadline | Not built. It needs synchronized clocks, and plain HTTP callers would omit it |
| Date such a request from the start of the pause | Not built. It would then no longer overtake a request that the gateway had read just before the pause |
| Refuse every change just after a pause | Not built. A direct connection shows the disconnection, so its refusal would only cost a repeat |
| Refuse the changes that have a proxy's header | Chosen: `PauseMonitor` |

The test is `AbandonedRequestIT.refusesASweepThatAProxyHeldOpenDuringAPause`. A proxy that sets no such header, or that delays a request itself, still hides its age.
