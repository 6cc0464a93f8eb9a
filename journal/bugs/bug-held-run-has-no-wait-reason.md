# A held run had no `wait_reason`

**Found by:** the consensus tester, a model.

**How it showed:** A reader that waited for its input flow looked as if it was being computed.

**Cause:** Only the scheduler was asked, which does not know held runs.

**Fix:** `RunSupervisor.findHoldReason` answers for readers and on-seal runs.

**Test:** `StateIT.readerShowsThatItWaitsForItsInputFlow`.

**Cost:** Reading the status of a running reader takes one more query.
