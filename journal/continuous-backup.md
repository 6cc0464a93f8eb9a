# Incremental and continuous backups

**Problem.** `cluster backup` wrote a file for each blob at 920 blobs a second, held 485 bytes of heap for each, and reread all earlier data. A restore lost everything since the last one.

## Packs

Blobs go into packs of 256 MiB, each of which ends with its list. The index of those lists is a temporary RocksDB database, so no index can disagree with the packs after a crash.
A persistent index would make a repeated backup faster, at the price of that guarantee.

With 1.85 million blobs of 1 GB in all, on a busy machine. The backups had a heap of 128 MB.

| Step | Time | Resident memory |
|---|---|---|
| The first backup | 40 s | 450 MB |
| Two repeats without new blobs | 76 and 66 s | 515 MB |
| A restore onto 3 coordinators and 3 stores | 332 s | 817 MB |

With blobs this small, rebuilding the index takes longer than copying them. A repeat saves time only with blobs of a realistic size.

## Following the cluster

| Option | Outcome |
|---|---|
| Repeat the backup every few seconds | Each one examines every blob, as above |
| Ship the logs, and replay them at the restore | The shipper must know which blobs each command commits, without the state that decides it. A restore needs a second path, which is first run in an emergency |
| Apply the logs to a replica in the backup, and checkpoint it | Chosen. The replica's ledger reports committed and retired blobs, so a new kind of blob needs no code here. Every round leaves an ordinary backup |

The catalog catches up last, so it has the inputs of each publication. A round is discarded if a group's history has changed during it.

Beside `RollingUpgradeBenchmark`'s small load, the backup's age was mostly under 4 s, and at most 6.9 s while a coordinator restarted. The first round ended 17 s after the
start of the initial backup. The follower was then killed, and its backup restored.

## What is left

- The target is a directory, not a bucket. A restore copies all data before it serves reads.
- The lag was not measured under the desk's load.
