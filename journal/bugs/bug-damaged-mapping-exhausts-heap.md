# A damaged file of the host cache ended a worker

- **Found by:** `FaultCampaign` with seed 61231, once, after the fault `DAMAGED_BLOCKS`.
- **Symptom:** A worker exited with `OutOfMemoryError`. No value was wrong.
- **Cause:** A worker notices a change of a mapped file only after it has read the file. A flipped bit in an offset of a string table meanwhile sized an array of up to 2 GB. The campaign's log does not prove that this was its allocation.
- **Fix:** A string table checks its offsets against its size before it allocates. A block's keys are copied and compared with their hash before they are used, because the process now keeps their ids.
- **Test:** `DamagedMappingTest` flips three bits of every byte of blocks and of a segment, and bounds what each read allocates. Both of its cases failed before.
- **Cost:** None that was measured. A process that changes a file and restores its modification time is still noticed only by workers that map the file later.
