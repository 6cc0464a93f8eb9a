# An unread alias of evicted results does not count against a new run

Open. Its script is `known-bugs/unread-alias-exceeds-stored-byte-quota`. No fix has been tried.

- **Found by:** a developer, a model, while fixing [the unbounded case](bug-alias-exceeds-stored-byte-quota.md).
- **Symptom:** An alias keeps evicted results that fit the quota. A new run then takes the same room, and a read restores them. The user has up to twice the quota.
- **Cause:** Only `PinAdmission` reads the pending pins. The admission of runs and the reservations of commits count stored bytes.
- **Possible fix:** Let an alias start the restoration, as `results pin` does, or add the pending pins to `StorageUsage`.
