# Changing a calendar under published windows

## Problem

A flow's id hashed its calendar's sessions, and XNYS ends with 2027. An extension or one unscheduled closure would have given every flow a new id, and so an empty history. Windows are numbered through the calendar, so a change must never move one that is published, or that a task is about to publish.

## What may still change

The options were compared on paper; only the last was built.

| option | why not, or why |
|---|---|
| Anything after the wall time plus a margin | A run over an explicit future frontier publishes future windows. A gateway that pauses between its check and its write defeats any margin. It also forbids extending a calendar that ended last year |
| Anything after the greatest frontier | One static dataset that is sealed to 2030 would freeze every calendar |
| Stop the streams and submit them again | Run ids change, subscriptions end, and a concurrent submission or retry still has the old sessions |
| **A fixed time in the calendar's own entry** | Chosen. Whoever is about to publish raises it by compare-and-set, and a change must lie after it. No clock is involved in safety, and a cached entry is valid through its fixed time for ever |

A batch run fixes its range at submission, so that its window numbers keep their times. A stream cannot fix the window that it waits for, or a daily stream would always block tomorrow's closure. It fixes a window when it has computed it, and starts again from its checkpoint if the calendar has changed. To keep that write off the path of a window, it does so in the background from 10 seconds before.

## Wrong guesses

- Changes were first stored by name. Two names with equal sessions give one flow id, so changing one would have published two sets of windows under that id. They are stored by the id of the original sessions.
- Fixing the past seemed enough. But `sessions_left_in_month()` and the ends of weeks and months look ahead, so a closure would have changed published values of the whole month. Each change records the fixed time, and sessions that had begun keep those three properties.
- Fixing through the as-of time would have refused the extension of any calendar whose flows have a delay past the next open. Only window ends matter.
- A run's range is stored as window numbers, so closing a session before the start of a waiting stream made it skip a session. Such a change is refused while that run is running. Fixing the calendar through its start would have forbidden the closure permanently.
- Embedding the changed calendar in each definition would add 59 KB to every XNYS run. A definition holds the list of edits.
- A stream that read only flows had no clock: its inputs are complete up to their next window. Once its input's calendar had ended, it published two hours of future windows in two seconds, and fixed the calendar through them. It now waits for the wall time unless an input shows that the time has passed.

## Streams under frequent changes

A stream restarted as soon as it saw a change, even an extension by next year's sessions. On saturated cores the history check changed a calendar faster than a stream could load, so it [published nothing for minutes](bugs/bug-future-calendar-changes-starve-catching-up-stream.md).

| option | outcome |
|---|---|
| Only keep the states | Not enough. Most of the time went into the new hosts' loads, which each change interrupted |
| One feed id for all versions of a calendar | Not built. A host would still load another aggregator, now for all of the feed's streams |
| Continue until the first changed session | Not built. A later change can alter an earlier session, and the properties that look ahead change at once |
| **Continue through the time that was fixed at the change** | Chosen. Every version gives the same bytes until then, which was already the invariant |

A stream fixes its calendar 10 s ahead when it reloads, so each load publishes all that was due at its start, however many changes follow. It keeps its states if their window is fixed, and otherwise returns to a stored checkpoint.

Three things had relied on the immediate restart. An idle standby has no cursor, so it would have kept the old version's hosts for ever; it now goes by the clock. A reader of a flow could list windows that were published with sessions that its version lacks,
so it stops at the fixed time. And a stream at the end of its calendar now checks for an extension before it fails.

Seed 9102 with `HISTORY_CHECK_LARGE=1` then had no violation in 150 s at a load average of 130 to 200. A current stream still waits once for the new hosts' lookback. Loading that during the 10 s would hide it, and is not built.

## Caches

A block of bars or of a column reaches beyond the frontier, so its id, and a live feed's, include a hash of the changes. A change therefore empties those caches for one calendar. Hashing only the sessions that a block reaches would save one refill a year, and was left out.

## XNYS from 2000

Earlier sessions renumber the bars, which changes `bar_index()`, the order of floating-point merges, and the nulls at the start of 2015. So the history has its own name, and shares the list of changes.
