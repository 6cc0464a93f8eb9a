# A leader with a very slow disk refuses writes

Open. No fix was tried.

- **Found by:** a tester (a model).
- **Symptom:** The disk of the catalog's leader completes writes only every 20 s. It keeps leading, its queue fills, and feeds get no acknowledgement for most of the time.
- **Cause:** Each finished write resets `DiskWatchdog`, which measures only a [complete stall](../failed-disks.md#a-coordinators-stalled-disk).
- **Test:** `known-bugs/leader-with-slow-disk-refuses-writes`.
