# A Parquet URL survived a restore into the same directory

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** A URL of `admin` read a private dataset from the restored cluster.
- **Cause:** Its signature covered only the secret and the token, which that directory keeps.
- **Fix:** In a restored cluster, the signature also covers the catalog's history.
- **Test:** `RestoredCredentialsIT.endsUrlsAlsoInTheOriginalDirectory`.
- **Cost:** A gateway reads that history at most every 2 s. The URLs of a cluster that was ever restored end at the upgrade, and at a forced recovery.
