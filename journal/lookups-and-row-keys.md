# Lookups of other keys, and rows by group

## Problem

`at_key` took only a literal, and a flow could neither read its key nor publish under another. Options could not reach their underlying, a fund's holdings could not reach prices, and a futures roll changed the key.

## The name of a key that does not exist yet

The evaluator keeps spare slots, which it computes as keys without records. A key that appears in a live run finds its history there. `key()` breaks that rule: `ts_mean(at_key(x, key_part(2)), 20)` has a history that depends on the name.

| option | outcome |
|---|---|
| `key` as a column of each record, read with `latest` | Right without any new rule, but each use needs a dataset and a `max_age`. Not built |
| Bind `by = key_part(1)` to the statistic's members | Simple, but a back month then gets null from `cs_max(if(front, close, null), by = root)`. Not built |
| A new key revises its name in all retained bars | Chosen. The ordinary revision path then restates every reader |

A revision cannot repair a first release, which was computed before the name was known. So the compiler refuses `first_release` of a value that depends on the name and is not key-bound. A `by` that is not key-bound must be a string: strings are null in spare slots, so a new key always changes its group. With `by = coalesce(key() == "A", 1)` it might not, and its slot would keep a null.

## Rows by group

A second key space inside the evaluator would allow time series of any group, but every state, column and mask assumes one. Instead the compiler proves that each output is equal within a group, and the assembler keeps one row of each. The reference evaluator computes all rows, and fails if two of a group differ. Time series are accepted only if the key's name decides its group.

## Smaller choices

- `previous(e, max_age, n)` expands to n joins for the value and n for its event time. Plain nesting limits each step and not the total age, so a missing quarter would give a wrong year over year. Ages are compared in microseconds, because a float64 cannot hold nanoseconds since 1970.
- `concat` takes no numbers. A stream never frees a string, so each new number would leak one.
- A regression's singularity is noted only where the text shows it. A note from the data needs counts of null outputs in the commit path.

## What is left

- `results explain` finds a group's keys by evaluating the whole window on the gateway, from a checkpoint and the input flows' rows, so it lists none beyond 512 MiB. Evaluating only the `key` expression would lift that, but needs the window's set of keys.
- The notes on keys skip input flows, live datasets and datasets of over 128 MiB. An index of each dataset's keys would remove the limit.
- A lookup is never split into key buckets, and a restated one is never a shared column.
