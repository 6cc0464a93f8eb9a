# A download of a flow version hid a gap

- **Found by:** the known tester, a model.
- **Symptom:** A download of 10 days had 6, and looked complete.
- **Cause:** A table shows an unpublished window as it shows one without rows.
- **Fix:** The gateway refuses a download of rows with unpublished windows between the selected ones, also for an alias, and names them.
- **Test:** `AliasAndSealIT.refusesADownloadAcrossUnpublishedWindows`.
- **Cost:** Such a range must be run first, or be downloaded in parts. One more read for each version.
