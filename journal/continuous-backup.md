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

## A bucket

A bucket has no locks, renames or hard links, and each request takes tens of milliseconds.

| Question | Rejected | Chosen |
|---|---|---|
| What a round uploads | Its checkpoints, as in a directory. One compaction of a large state would delay a round by the upload of gigabytes | The replicas' changed keys, as one redo log. Checkpoints are uploaded beside the rounds, every 10 minutes. A restore applies keys and values, and no command |
| The index of the packs | Rebuilding it from their lists, which takes two requests a pack before the first read | A tenth database in the same commit. It cannot disagree with the state, and a writer adds the packs that it lacks |
| Two writers | A lease, which a paused writer outlives | An epoch in the head, under `If-Match`. A pack is deleted only after a commit has retired it, so a superseded writer's late deletion is harmless |
| A restore beside a follower | A delay of deletions, which keeps days of feed batches | A marker, written before the head is read |
| Reads during a restore | Stores read the backup, and need its keys and index. Or the restore listens on a port that a firewall must admit | The restore polls the stores for the blobs that their readers wait for. Reads still come only from a store's disk, and it works for a directory too |

The options were compared by reasoning, and only the chosen ones were built.

**Wrong guess:** that a restarted follower could simply begin with a full backup, as the first one does. That verified 1 GiB and marked every blob twice, and the first round ended after 41 s. A backup that is under 5 minutes old is now continued at once.

`BackupBenchmark` followed a part of the desk into a MinIO with Object Lock. The cluster had 2 workers, the whole feed, 500 streams, half the rates without large runs, and the desk's faults. Everything shared 16 vCPUs of a busy machine and one disk.

| Measure | Result |
|---|---|
| The backup's age | median 2.1 s, greatest 4.2 s |
| Its growth; the follower's CPU | 12.5 MiB/s; 0.32 cores |
| Missing after every process was killed | 1.9 s |
| From the start of a restore of 2.8 GiB until it served reads | 25 s, and 20 results were read and equal after 34 s |
| Until its end, with a kill of the restore and all nodes in between | 66 s |

A later trial had the full rates of the interactive, sweep, risk and live classes, with the nodes' directories in memory for lack of disk. The backup grew by 36 MiB/s for 0.56 cores. Its age had a median of 2.1 s and a maximum of 5.0 s, and it lacked 1.3 s at the end.

One trial then had all classes, on an idle machine of 32 vCPUs. The first backup of 6.2 GB and its first round took 16 s. Over the next 72 s, of which 25 were the warm-up, the backup grew by 48 MiB/s for 0.76 cores. Its age had a median of 2.5 s and a maximum of 7.5 s, and it lacked 2.3 s when every process was killed. That kill also ended the desk before its report, and the backup was not restored.

A restore used to end when a store failed. It now lists the stores again for each page of blobs, and accepts as few copies as a write does. Waiting for the store was rejected, because `cluster up` is refused during a restore, so nobody could start it.

## What is left

- The whole desk has run beside a follower for only 72 s. A bucket at a distance has not been tried.
- A follower's start marks every referenced blob and uploads whole checkpoints, which takes minutes after a year. It could resume from its last commit while the coordinators still have the log.
- Workers wait for the end of a restore. They could start at once, but their runs would fail if the restore were then interrupted.
- The heap holds about 200 bytes for each pack, and small packs are merged only when they are half unused.
