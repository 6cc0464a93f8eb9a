# Sharing stage 1 between tasks and workers

## Problem

Tasks split a run by time, and each needs its lookback. The `daily` flow has 84 windows and a
lookback of 21 bars, so 8 independent tasks would scan its input about 2.7 times, and every worker
would hold most of the dataset. Stage 1 is about 60% of the main job's CPU time.

## Design

Stage 1 is a cache, not a kind of task: a block needs no lease, commit or three copies. Rendezvous
hashing of (dataset, start time) picks an owner, so the same worker gets a range whatever the flow,
and only it needs the segments. Stage 1 tasks in the gate were not built; each would have added a
grant, a staging and a commit to the path of every run.

A task loads its blocks in chunks that fit its share of the heap. Cached segments are unlinked,
mapped files, so a restarted worker downloads them again instead of trusting its disk.

## A collapse, and its fix

The first version (52af5cd) computed a block locally as soon as its owner was 250 ms late with a ping,
or had not answered in 8 s. That worked with 2 workers. With 32 workers, TLS and 64 GB of cold
segments, the run failed:

1. Hashing, decryption and file writes held all 8 carrier threads of each worker.
2. Pings and progress reports were late, and 82 leases were revoked for silence.
3. Every requester took the owners for dead and downloaded whole lookbacks, which multiplied the load.
4. 44 more leases were revoked for lack of progress while they downloaded.

My wrong guess was that a local fallback is free because it is correct. It costs up to the worker
count times the work, and it fires exactly under overload. Since f10caf8, a requester polls a busy
owner for as long as that owner's progress count moves, and then goes to the same second and third
owner as everybody else. Nodes also allow 128 carriers. The same run then took 19.6 s cold and 5.5 s
warm. The changes were not measured one by one.

## What is left

- A task waits for all blocks of a chunk before stage 2 starts. With a busy CPU that costs nothing.
- The scheduler does not place tasks on their blocks' owners, so with n workers, 1 - 1/n of the blocks
  cross the network.
- Fetched blocks are protected by TCP and TLS only, and a cached segment is verified only when it is
  downloaded.
