# A renamed store deleted its own copies as surplus

- **Found by:** the operator tester, a model.
- **Symptom:** A store that restarted under new names took its former registrations for other holders, and deleted the last copies.
- **Cause:** `FindBlobs` went to an address, and whichever store had that address answered.
- **Fix:** `FindBlobs` names its receiver, and another store refuses it. Only such a lookup confirms a copy, also after a transfer.
- **Test:** `CopySafetyTest.storeDoesNotConfirmItsOwnCopiesUnderFormerNames`.
- **Cost:** One more lookup for each batch of repaired copies, and a field in protocol version 4.
