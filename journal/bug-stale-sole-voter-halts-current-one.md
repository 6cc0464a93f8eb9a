# An old image of a sole voter halted the current sole voter

- **Found by:** a tester, a model, as a lead. Reproduced.
- **Symptom:** An image of a sole voter ran once. The current disk then returned, and the sole vote moved to another coordinator. When the image started again, that coordinator exited. Nothing was lost.
- **Cause:** Of two sole voters with different branches, `BranchState` halted the one whose branch began later.
- **Fix:** A vote moves only through a branch with several voters. Each group stores the last such id, and the sole voter that has one after the fork keeps running. The id is also beside the logs, because coordinators compare it before they apply any entry.
- **Test:** `NodeReplacementIT.imageThatRanFirstHaltsWhenItMeetsTheMovedSoleVoter` and `BranchStateTest`.
- **Cost:** Two optional keys, which only a cluster that has grown from a sole voter has, and one more field in probes.
