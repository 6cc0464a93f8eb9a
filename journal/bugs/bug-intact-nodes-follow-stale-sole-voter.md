# Intact nodes followed a sole voter that had led from an old image

- **Found by:** a tester, a model.
- **Symptom:** A host returned on an image from when it had the only voter. The intact coordinators followed it, and the cluster kept one of three acknowledged rows.
- **Cause:** Its election gave the old log a term that the cluster had also used, or a later one. Log positions cannot show such a fork.
- **Fix:** `Lineage` gets a branch id at each election of a sole voter, and when a group begins or ceases to have one. Coordinators ignore a peer of another branch, and a store exits before it applies a verdict of one. `BranchGuard` halts the stale coordinator at its first contact with either, and refuses its restart. A sole voter also awaits the outcome of its first probes, which a store's answer could overtake.
- **Test:** `NodeReplacementIT.founderOnOldImageHaltsWhenItMeetsAnIntactNode`, `BranchStateTest` and `GroupBindingTest`.
- **Cost:** Each start of a sole voter logs one more entry, and adds an id to each group's state. The stores that ran with the stale coordinator need empty disks. [Until the first contact](bug-recovered-host-image-leads-alone.md), it still serves.
