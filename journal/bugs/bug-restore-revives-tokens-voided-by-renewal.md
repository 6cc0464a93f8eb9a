# A restore with --keep-tokens revived tokens that a renewal had voided

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** A former administrator's token exported a private dataset from the restored cluster.
- **Cause:** Only `cluster.json` recorded the renewal, and no backup has that file.
- **Fix:** A gateway that starts gives each account of another identity an epoch that is never valid. Release 0.6.0 honours that too, so no command or feature level is needed.
- **Test:** `RestoredCredentialsIT.keepsOnlyTheTokensThatOutlastedARenewal`.
- **Cost:** One listing of the users at a gateway's start. A backup that was taken before a gateway of 0.7.0 ran under the new identity still lacks the renewal.
