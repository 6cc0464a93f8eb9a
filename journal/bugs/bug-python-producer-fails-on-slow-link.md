# Python cannot append a large frame over a slow link, and `flush()` never finishes it

- **Found by:** the clients tester, a model
- **Trigger:** a healthy link with 8 Mbit/s upstream, and a frame of 13 MB.
- **Symptom:** `append_frame` and then `flush()` each resend the batch for 30 s and raise `UnavailableError`, and 0 rows are stored. The producer accepts no other frame while this one is pending.
- **Cause:** The body was one `sendall`, whose timeout covers all of it.
- **Fix:** Connections write slices of 64 KiB, and `TCP_NOTSENT_LOWAT` limits what is unsent when the read timeout starts.
- **Test:** `python/tests/test_client_faults.py`: `test_write_timeout_applies_to_slices_of_the_body`.
- **Cost:** None.
