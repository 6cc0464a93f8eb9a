# An alias move changed a delivered window

- **Found by:** the live tester, a model.
- **Symptom:** A subscriber and a later download had different values for one window.
- **Cause:** A window could be delivered between the read of the gate and the write of the move.
- **Fix:** The move is stored as pending before the gate is read, and readers complete it first. Downloads end at the windows published before their last read of the alias.
- **Test:** `AliasAndSealIT.defaultMoveKeepsWindowsThatWereDeliveredWhileItWasPlanned` and `readerCompletesThePendingMoveOfAFailedGateway`.
- **Cost:** One more write for a move, and two more reads for a download of an alias.
