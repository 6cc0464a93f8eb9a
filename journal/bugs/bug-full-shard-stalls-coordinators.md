# Submissions to a full shard stalled it

- **Found by:** a tester, a model.
- **Symptom:** With 10,000 waiting runs in a shard and further sweeps arriving, the shard answered nothing for about 20 s at a time. Reads of published results failed, and sweeps got `TIMEOUT` instead of `QUOTA_EXCEEDED`.
- **Cause:** For each submission above the limit, every replica's apply thread sorted all running runs and summed them four times, to find the owner's part of the reserve.
- **Fix:** `RunTable` keeps each owner's running runs and their bytes. The reserve's check, the listing for a quota and the statistics use that index. A refusal is still logged, but takes constant time.
- **Test:** The tester's script, in which 100 users submit sweeps to a full shard, failed 3 of 3 times before. It now passes: every sweep is accepted or refused, and the slowest read took 2.2 s on 4 busy cores. `RunSharingTest.ownersShareOfTheReserveFollowsCancellationsRetriesAndRestarts` covers the index, but no test in the suite is timed, so none fails without it.
- **Cost:** One more map entry for each running run. No outcome of a logged command changes.
