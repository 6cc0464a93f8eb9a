# Evicting results without losing them

**Problem.** The desk publishes 2 TB a day, and reads most of it once. Deleting a result would break the promise that it stays visible and never changes.

## Options

They were compared on reading the code, without measurements.

| Question | Rejected | Chosen |
|---|---|---|
| Where the hashes stay | In the gate: 32 bytes a window on every coordinator | In a provenance blob, which roll-ups already have. Collection, repair and backups know that kind |
| What keeps a window | A reference count for each window, which every run would have to update | Pinned ranges and expiries for each flow. A flow without a retention has no record, so it costs nothing |
| Who recomputes | The gateway, without a lease | A run, with the stored definition. It gets fencing, retries and fair shares |
| What a read of other bytes does | Publish them as a new version | Fail, and replace nothing |

The gate decides an eviction when it applies the command, so a pin, an alias or a new run that is logged first always wins.

## Stored bytes

`max_stored_bytes` was checked at submission against an estimate, which an empty trial run reduced to nothing. Each commit now reserves its bytes at a gateway.

## What is left

- `FaultTrialIT` and the simulation do not evict. The fault campaign does: one trial of 100 s recomputed evicted windows 6 times, without a violation. That is little, because eviction waits 5 s and needs a gateway.
- A blob that holds windows of several commits is not evicted, nor is a stream's.
- A bucket frees an object only when all its blobs are evicted.
