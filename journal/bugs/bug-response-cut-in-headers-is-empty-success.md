# A download whose connection closes inside the response's headers counts as complete and empty

- **Found by:** the clients tester, a model
- **Trigger:** rare. A proxy closes the connection after the status line and before `Transfer-Encoding`.
- **Symptom:** `results get -o FILE` exits with 0 and replaces the file with an empty one. In a fault run, the same cut made Python's `append_frame` raise `JSONDecodeError` and ended its renewal thread.
- **Cause:** Both HTTP libraries take the end of the stream for the end of the headers.
- **Fix:** Both clients require `Content-Length` or chunked encoding, and otherwise fail over.
- **Test:** `python/tests/test_client_faults.py`: `test_truncated_response_is_an_error`, and `HttpExchangesTest.refusesTruncatedResponse`. Both truncate at every byte.
- **Cost:** A proxy that delimits responses by closing the connection no longer works.
