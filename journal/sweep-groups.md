# Evaluating a sweep's runs together

This design was replaced by [shared columns](shared-columns.md); 9e0e4ed is the last commit that has all of it.

## Problem

On an idle machine (88922a8), 23 of the 24 slowest interactive runs of six desk runs were due during the sweep or
within 0.1 s of its start. It held three quarters of the slots for 16 to 23 s, and others' p50 rose 2.7 to 3.2 times.
Stage 2 was within 1.6x of its memory roofline, so the only gain left was to compute less: the 200 runs
share everything but the nodes that read `n` or `m`.

## Options

| option | outcome |
|---|---|
| Cache shared nodes as versioned blocks, like bars | Not built. A revision changes every key of a cross-section, so a block is about five times its rows, and a node under `adjustment_factor` depends on the window |
| One task with many flows in the gate | Not built. The runs are on different shards, and no commit spans shards |
| Let a worker join equal tasks that it happens to hold | Not built. With 4 slots it holds too few |
| **Place a group's tasks in one slot, and evaluate one merged plan** (6d18545) | Chosen |

Nodes already had content hashes, so a merged plan is an ordinary plan with more outputs, and the gate is
unchanged: each run has its own leases and commits. Sorting the plans by their nodes' hashes puts those with
the same `n` together, without knowing which parameter is the costly one. Only runs of one sweep are merged,
because a node's hash does not cover a plug-in's jar.

## Result

Sweeps took 3.1 to 3.9 s. They were other draws than the 16 to 23 s one, so that is not a controlled ratio.
Others' p50 was still 0.35 s during a sweep against 0.14 s: 24 busy slots slow the rest through memory and
shared cores. Groups therefore get a third of the slots while users compete (51a7b82).

A sweep whose parameter changes the bars, or the first node of a chain, gains little and is not grouped.

## Retries

At first any failure retried the runs separately, so a killed worker's group became up to 16 tasks, which each
repeated the common work and took the reserved slots from other runs' retries. Since 84d0dc8 a first lost lease
retries the group as one task. The scheduler waits up to 100 ms for all shards to end their leases. Runs commit
separately, so their remaining windows can start differently: the worker evaluates from the earliest, and each
run skips what it has committed. An error or a second loss still separates them, since one run can be the cause.

A sweep during which one of four workers is killed took 12.6 to 14.1 s instead of 16.1 to 17.6
([method](failure-detection.md)); that includes the other scheduler changes of the commit.

The worker had a second runner and output for groups, which stood for the group's first attempt. Cancelling that
run failed the others' attempts, and a group did not resume after a retired segment. One path serves both (b3a26a8).
