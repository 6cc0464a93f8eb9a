# Blobs whose tokens a forced recovery has lost are never freed

Open. Found by the journal and the manual. It costs the space of what was written after the survivors stopped. A restore has new stores, and is not affected.

A group answers `UNKNOWN` for a token that it has not issued. Answering `DEAD` for the tokens that a new epoch skipped would be a small change, and was rejected. These blobs include the only copies of acknowledged imports, feed batches and windows, and no survivor can tell those from orphans. Deleting them would make the loss final even if a coordinator's disk is found again.

A backup omits them, so restoring one into a new cluster frees the space. `known-bugs/recovery-keeps-blobs-of-lost-tokens/repro.py` shows it.
