# A lone surrogate in a flow gave status 500

- **Found by:** the access tester, a model.
- **Symptom:** `\ud800` in a flow's text, file name or includes was an internal error.
- **Cause:** JSON can spell it, but the stored UTF-8 cannot.
- **Fix:** `RequestBinder` refuses it in every string and name of every request.
- **Test:** `HttpApiIT.refusesALoneSurrogate`.
- **Cost:** None.
