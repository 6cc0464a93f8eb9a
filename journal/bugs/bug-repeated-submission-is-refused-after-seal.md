# The repeat of a submission was refused

- **Found by:** the clients tester, a model.
- **Symptom:** After a further seal, a repeat got HTTP 400 although its run existed.
- **Cause:** The request was validated and admitted again before the gateway looked for its run.
- **Fix:** A submission or verification looks for its run as soon as it has the id.
- **Test:** `RepeatedRequestIT.repeatReturnsItsRunAlthoughANewRequestIsRefused`.
- **Cost:** One more read for each submitted run.
