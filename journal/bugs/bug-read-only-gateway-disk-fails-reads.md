# A gateway's read-only disk failed reads without a failover

- **Found by:** a tester, a model.
- **Symptom:** Large reads and all previews on that gateway failed with `INTERNAL`.
- **Cause:** The I/O error of a temporary file had no error code.
- **Fix:** It is `DISK_FULL`, as for imports, so clients try another gateway. The gateway still reports itself ready.
- **Test:** `ScratchMemoryTest` and `PreviewSpoolTest`.
