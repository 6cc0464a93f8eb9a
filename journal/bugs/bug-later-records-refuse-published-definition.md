# Later records get a definition refused that has already published windows

- **Found by:** a desk trial with an overloaded feed.
- **Symptom:** The batch run that recomputes a stream's published windows was refused with "Most records of 'quotes' become known after their own bar...". A restart of the stream, or the next day's job, could be refused likewise.
- **Cause:** Four checks of a submission sample the data: the default delay, a stated delay, a lag of a late input and the direction of a split adjustment. Their verdict changes as records arrive, and none asked whether the definition had been accepted before.
- **Fix:** After a refusal, and only then, `InputChecker` reads the flow's published windows from the gate. If there are any, the message becomes a note. Two refusals stay, because each prevents a wrong answer and has a remedy that keeps the flow id:
  - A range without a published window whose imported records miss the delay, although those of the last published windows met it. That is a daily job on the day on which its vendor is late. A range that includes a published window is accepted.
  - A lag of a late input, if no input is live and the run is no recomputation. `restated(...)` has the same flow id, so otherwise one analyst's explicit choice would let another's unmarked lag through.
- **Rejected:** Waiving only if all requested windows are published leaves a stream without a restart. Waiving everything after the first publication brings back [the dropped keys](bug-short-delay-drops-late-keys-without-note.md) for each daily job.
- **Test:** `test_published_definitions.py`.
- **Cost:** One read of the gate for each submission that a check objects to. A definition that published before the data contradicted it continues with a note, as its stream would.
