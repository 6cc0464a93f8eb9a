# Short pauses failed a stream that only waited for its input flow

**Found by:** a tester (a model) of live streams and the scheduler.

**Symptom:** Ten pauses of 2 s failed a reader whose input flow was catching up.

**Cause:** Each move to its standby counted as a lost lease, and nothing reset the count while a window was due.

**Fix:** A move after a silence below the ordinary timeout no longer counts. A stream whose input has delivered nothing for 2 s resets its counts, so kills of its workers do not add up either. Its deadline stays, because its window is still unpublished. Both apply from feature level 0.7.0.

**Test:** `StandbyTest.movesAfterShortPausesDoNotFailAStream`, `StreamCursorTest.lostLeasesDoNotFailAStreamThatWaitsForItsInputBetweenThem`.

**Cost:** One more command for each retried attempt that waits.
