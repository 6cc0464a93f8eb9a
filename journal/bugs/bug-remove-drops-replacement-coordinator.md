# Removing a lost coordinator took its replacement's vote

- **Found by:** the operator tester, a model.
- **Symptom:** Only two of three coordinators voted.
- **Cause:** `cluster remove` removed the address, although another coordinator had it.
- **Fix:** The vote stays while another registration has the address.
- **Test:** `NodeIdentityIT.removingLostCoordinatorKeepsTheVoteOfItsReplacement`.
- **Cost:** None.
