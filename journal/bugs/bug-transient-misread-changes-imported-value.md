# A transient disk misread changed an imported value

- **Found by:** a tester, a model.
- **Symptom:** One wrong bit of an upload's temporary file was stored for good.
- **Cause:** The parser read the mapped file, and its checksum was verified only at the end, when the page was right again.
- **Fix:** `UploadBlock` verifies each page of 8 KiB after copying it to the reader. The sorted runs of a large import are still read in place and verified afterwards, so the [general bug](bug-misread-mapped-page.md) remains for them.
- **Test:** `UploadBlockTest`.
- **Rerun:** The tester's script now crashes, because it restores a page of a temporary file that the refused import has already deleted. With that step skipped for a missing file, the import answers 503 and the script passes.
- **Cost:** A CRC-32C of each page when it is stored and when it is read.
