# Deterministic simulation

## What is simulated
Production code: the gate and catalog machines, the lease table, `Replica`, a shard's request handling
with its long polls and work journal, and the scheduler. Models: consensus, and the protocols of
workers, producers, the compactor and stores.

Running JRaft or the real worker session was rejected: both block on their own threads, and making
them deterministic means rewriting them. Consensus is instead one committed log and two replicas that
lag, restart from snapshots, and keep believing that they lead. Raft itself, the vote gate, disks and
the engine are left to their own tests. The modelled clients are deliberately worse than the real
ones: they commit without checking receipts, skip windows, and continue after losing a lease.

## What it found
All failures were in one invariant, `RECOVERY_MEETS_DEADLINE`.

1. **Seed 88371, 1 in 200,000: an 88 s recovery. The first diagnosis was wrong.** I guessed that a
   restart loses a quiet shard's idle time, and added periodic ticks (527ee33). The regression test
   passed without the fix. Tracing the seed showed a fault in the simulator: a short pause overwrote a
   75 s one, so a coordinator counted as healthy while its timer slept. I removed the ticks (e77c2b7).
2. That showed a weak invariant too: it read the shard's own logged clock, so a slow clock could hide a
   late recovery. It now uses true time.
3. **The stricter check failed 4 seeds in 200,000**, with recoveries of 63 to 73 s. In the two that I
   traced, the only reachable replica restarted and resumed the clock from its last entry. So the
   first guess did describe a real defect, for a restart of every reachable replica. The ticks are back (63c5b01).

Seeds 0 to 1,000,999 then passed. The scheduler's fair queue and the wall-clock deadline (ee567b6)
changed after that sweep.

## Can it fail?
`bin/check-mutations` removes one check at a time from a copy of the tree; all 8 mutations are
caught. Removing the commit's token check takes two edits: with the plain check deleted, a zombie's
commit would find no task and halt the machine, which proves nothing about the invariant.
