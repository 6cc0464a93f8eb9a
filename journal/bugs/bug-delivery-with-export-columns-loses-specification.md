# A delivery that gains an export's columns loses its specification

Open.

- **Found by:** a developer, a model, while fixing a related bug.
- **Symptom:** A source with `symbol,event_time,known_time` adds `record_id,deleted` after them. Its file is read as an export, so a stored `--null-value` or `--event-time-shift` is dropped. `--spec NAME` reads it correctly.
- **Why it is open:** Such a file has the same columns as an export that a data frame has saved again. Refusing both would end the promise that an export imports without flags.
- **Test:** `known-bugs/delivery-with-export-columns-loses-specification/repro.py`.
