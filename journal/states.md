# States and their checkpoints

## Problem

Every result was a function of a finite lookback, so cumulative profit over 1,000 bars was refused for its memory, and a stop-loss over a finite window got positions wrong. A recurrence breaks the rule that any task can start anywhere. It needs a stored position, or every late task, next day's run and failover replays from the start.

## Options for the checkpoints

Only the last was built. The others were rejected on reading the code that they would change, without measurements.

| option | why not |
|---|---|
| A state is a column, whose block continues the previous block | Blocks are a cache, so the loss of a worker can replay years. The chain of blocks also breaks the rule that a column waits only for lower ones, and a column cannot read an upstream flow, which is what a portfolio does |
| The states are a hidden upstream flow that reads itself | It stores every bar of every state, and each run needs a second, supervised run |
| A trailer in each result blob | Roll-ups, slices and the comparison of overlaps would all have to know it, and a stream would write its whole state with each window |
| A blob of its own, in a table of the gate | Chosen. It reuses fencing, repair and collection, and costs one command and one query |

## Design

A state is a `first_release` whose earlier bars come from a checkpoint instead of from the source. Its history therefore does not reach its argument, and the cycle through `prior` never enters the computation of lookbacks.

No driver knows about checkpoints. `StateDriver` moves the task's output back to the window after the nearest checkpoint, and the output discards what precedes the task. Batch, replay, live and chained streams thus share one path. A `StateCursor` passes the states between the evaluators of one task, and copies them only when asked.

A source has only the keys with records in its range, whereas a position outlives those. `ResumedSource` adds the checkpoint's keys, and no mask narrows a flow with states.

The gate keeps 64 checkpoints of a flow, and deletes the one whose neighbors are closest. Keeping the newest ones would make a run in the middle of the history replay from the start.

Parallel tasks would each replay the range before their own, which takes as long as one task and costs half their number times the CPU. The cost estimate therefore marks the flow as sequential. A huge setup time has the same effect on task sizes, but would corrupt the calibration that flows over the same inputs share.

## Typing

Whether a state is global can depend on later states. Assuming "global" first refuses `cs_sum(prior(w))`, and assuming "per key" finds the greatest solution, in which a counter is per key. The first pass gives `prior` the typing of `null`, which is both, and later passes only add per-key states.

The existing check of adjusted values could not tell a price from a return. `FactorPower` tracks the power of the factor, and of its logarithm, through the operators.

## Measurements

Both were taken on a shared machine with a load of about 70 on 32 cores.

| what | result |
|---|---|
| CPU time of a window of 8,000 synthetic keys, with its assembly, in the last four of six alternating rounds | `ts_mean(x, 20)`: 52 to 81 µs. `coalesce(prior(s), 0) + x`: 33 to 51 µs. `coalesce(prior(s), 0) + coalesce(x, 0)`, which needs the hidden state: 54 to 75 µs |
| A running sum of 2,000 keys over 1,826 daily bars, from Python with two workers | 1.2 s. Each of the next 12 days: median 0.075 s, worst 0.35 s |

## Not done

Only the expressions that read no state are cut into columns, so the lookbacks over states must fit one worker. A verification or preview that loses its worker starts again from the start or from the last stored checkpoint.
