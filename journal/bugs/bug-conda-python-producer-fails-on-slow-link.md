# conda-forge's Python failed to append on a slow link

- **Found by:** a tester, a model.
- **Symptom:** At 2 Mbit/s, an append of 5 MB timed out.
- **Cause:** That build lacks `socket.TCP_NOTSENT_LOWAT`, so unsent bytes counted against the read timeout.
- **Fix:** On Linux, the client uses the option's number.
- **Test:** `test_limits_unsent_bytes_without_the_socket_constant`.
