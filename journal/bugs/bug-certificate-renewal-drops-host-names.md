# A renewed certificate lacked the extra host names

- **Found by:** a model, by reading.
- **Symptom:** After a second `cluster certificates`, the names that the first had added were missing from the certificate.
- **Cause:** The command used only the topology's hosts and its own arguments.
- **Fix:** It also keeps the names of the current certificate.
- **Test:** `LauncherIT`.
- **Cost:** To drop a name, delete `node.p12` first.
