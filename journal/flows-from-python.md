# Flows from Python, tags and sweep tables

## Problem

Generated flows were f-strings. A run could be found only by its owner and state, and comparing a sweep took a loop over downloads.

## Decisions

- **The builder writes text, and checks nothing.** A second checker in Python would drift from the compiler. `ops` therefore accepts any name, which also covers plug-ins and includes, at the cost of completion in an editor. A subexpression that is used twice, or is long, becomes a `let`: otherwise 60 doublings give 2^60 terms, and a sum of 600 terms nests too deeply.
- **Tags are part of the run's metadata**, and so need no new command or format version, and are in backups. That makes them immutable.
- **A run's version has its own endpoint.** The number is assigned in the catalog while the run executes. As a field of the status it would add a catalog read to each poll, or come from a cache that a forced recovery can make wrong.
- **The sweep table is computed in the client**, by the code of the signal report, so the two agree. It downloads two columns of each run.

## What is left

- A search by tag, name or sweep reads all newer runs. It has not been timed on an aged cluster, and would need an index in the gate.
- Tags cannot be added after the submission, and the console neither shows nor filters them.
- A sweep cannot override a param of an input flow.
- `summarize_runs` and the builder exist only in Python.
