# A model that was added again was ignored

- **Found by:** the access tester, a model.
- **Symptom:** After the files A, B and A with one known time, B scored.
- **Cause:** The catalog took the third command for a repeated import, and the gateway ignored that result.
- **Fix:** A repeat is stored again if another version with its known time has followed it.
- **Test:** `RepeatedRequestIT.modelThatIsAddedAgainReplacesTheOneBetween`.
- **Cost:** A repeat reads the versions with its known time.
