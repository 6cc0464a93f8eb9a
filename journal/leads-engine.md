# Leads on notes, calendars and explanations

| Lead | Outcome |
|---|---|
| The note on records that miss their bar is wrong with `keys` | [Already fixed](bug-late-bar-note-misses-keys-and-states.md). |
| It is absent for a range of over 1 GiB | True by reading, and a stated limit that changes no result. The gateway cannot read such a range within a submission, and workers have no way to report a note. The run now notes that it was not checked. |
| It is absent for a stream that starts before its feed | [Fixed](bug-stream-before-feed-lacks-late-bar-note.md). |
| A calendar's first bar covers a whole long session | Deliberate and released: it would otherwise omit records of its own session. The manual said one day, and is corrected. |
| `explain` lists only a state's last records | It states the range of event times that it lists. The manual now says so for states. |
