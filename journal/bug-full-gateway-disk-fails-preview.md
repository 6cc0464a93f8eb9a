# A gateway's full disk failed previews without a failover

- **Found by:** a tester, a model.
- **Symptom:** With one of two gateways full, about half of all previews failed with `RUN_FAILED`.
- **Cause:** A lack of space was reported as a preview that is too large.
- **Fix:** The preview's request fails with `DISK_FULL`, so clients try another gateway.
- **Test:** `PreviewSpoolTest` covers the error code of an I/O error. A full disk needs a mount, so only the tester's script covers it.
