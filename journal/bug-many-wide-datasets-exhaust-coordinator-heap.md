# Hundreds of very wide datasets can exhaust the coordinators' heap

Open.

- **Found by:** a developer, a model, by reading. It has not been reproduced, and has no script.
- **Attempt:** Only [old generations](bug-generations-exhaust-coordinator-heap.md) were bounded.
