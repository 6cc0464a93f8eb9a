# Stores deleted blobs while their directory was missing

- **Found by:** the operator tester, a model.
- **Symptom:** Blobs that were read while the data directory was briefly renamed were deleted from the index for good.
- **Cause:** `PackRecord` took a missing file for a wrong checksum.
- **Fix:** A missing file is unreadable, not corrupt, so the copy stays. `PackReader` checks again if the record has moved meanwhile.
- **Test:** `CopySafetyTest.keepsCopiesThatWereScrubbedWhileTheirDirectoryWasMissing`.
- **Cost:** None.
