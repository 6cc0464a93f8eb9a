# Results that do not depend on a calendar's longest session

## Problem

A plan sizes its buffers in bars, so it counts each session and window as the longest of the whole calendar. Four things took those sizes for a meaning: the rows of groups, the checks of failures, the required windows of input flows, and the limit of the lookback. An extension or a closure changes the maxima, and so changed windows that were months old. Four scripts showed it on clusters. On the old code, 9 of 40 generated flows changed an outcome, and 26 of 40 changed their earliest input time.

## Options

| option | outcome |
|---|---|
| Refuse changes that alter a maximum | An exchange's closure must be recorded, and clusters have recorded such changes already |
| Take the maxima from the original calendar | A buffer would be too short for later windows, and flows that were submitted after a change would get other bytes |
| Recompute with the calendar version of the stored run | It repairs restorations, but one flow id would still have several results for a window, and a stream outlives its version |
| Express each use by the actual sessions | Chosen. The buffers keep their sizes, and nothing else reads them |

None of the first three was built.

## Choice

- **Checks** use `ffill` with the operator's own scope. A state's check is masked before the start. It may still cover steps of earlier windows, but every run evaluates and checks those first. Each check covers a subset of its old cells, so no published window can fail by it, and no language version is needed.
- **Input flows** are required from the bar that `FirstReadBars` finds by walking the plan over the sessions. The buffers before it stay empty. Giving a restoration links to its input flows was the other way. It would publish windows that no value reads, and one of them can fail.
- **Rows of groups** change values, so the new rule is in language version 6.

## Stored flows

Their published rows depend on the calendar version of their publication, which no record names. It follows from the run: a bounded run fixes the calendar through its last window at its submission, and a stream moves to a change's version at that change's fixed time. `RowCalendar` holds this as a step function of time, and the plan selects each step's presence by the bar's index. A run reuses the windows of other runs, so a verification reads their provenance (`PublishedCalendars`).

One case is not recovered. A task of 0.6.0 that started after a change, in a run from before it, used the newer version. That takes a retry, a long queue or a stream that was behind, together with a change of a maximum and a group that had stopped. Such a window fails its verification. Trying each version against the stored hash would recover it, but needs a second evaluation inside a commit.

## Test

`CalendarIndependenceTest` generates flows with `key`, states, weekly windows, `time_of_day`, `refit`, infeasible portfolios and large integers, and compares every window's hash or error before and after the changes, in a random mode. It also deletes all records before the earliest read time, and compares the bits of the general generator's flows after a longer session. It passed with 400 seeds, and runs 40.
