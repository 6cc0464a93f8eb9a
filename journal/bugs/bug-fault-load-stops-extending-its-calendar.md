# The fault load stopped extending a calendar before it stopped the stream over it

Fixed. The bug was in the test's client.

- **Found by:** `FaultTrialIT`, on 16 cores at a load average of 110 to 190.
- **How it showed:** `CLIENTS_FINISH` was violated, because the stream over the growing calendar had failed with `OUTSIDE_CALENDAR`.
- **Cause:** The calendar reaches 90 to 150 s ahead, and its extensions ended with the rest of the load. A stream is stopped by its final read, which waits for the other clients and for a free reader. That took 162 s, so the stream passed the last session, and failed as the manual says.
- **Fix:** The client extends the calendar until the final reads have finished. No limit, check or seed changed.
- **Test:** `FaultTrialIT`. It showed the bug only under that load.
