# A credentials file's last profile was used

- **Found by:** a tester, a model.
- **Symptom:** With an AWS credentials file of two profiles, `--s3-credentials` signed with the second one's keys.
- **Cause:** The file was parsed as Java properties, which have no sections and keep a name's last value. The same cause gave `[default]` another profile's session token, dropped backslashes, kept quotes and trailing comments, and missed the keys after `export` or a byte order mark.
- **Fix:** `CredentialsFile` reads `[default]` or the only profile, and refuses a file that leaves the choice open. The AWS SDK's parser was not used, because the documented file has no profile header. `AWS_PROFILE` is ignored, because the keys would then depend on the shell that last started each store. Kafka's `--properties-file` is a Java properties file by definition, and is unchanged.
- **Test:** `BucketCredentialsTest`, of whose 15 cases 11 failed.
- **Cost:** A cluster that relied on the last profile needs its file edited.
