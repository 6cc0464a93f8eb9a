# The desk's load collapses the catalog's leader on 1,000 nodes

Open.

**Found by:** the desk's benchmark, in [trials 2 and 5](scale-out.md).

**How it showed:** Manifest reads timed out, and the coordinators lost their quorum.

**Cause:** Not established. The coordinators shared saturated hosts with 30 workers each.

**Why it is open:** No idle machine of that size was available, so it was neither run again nor changed.

**Test:** None.
