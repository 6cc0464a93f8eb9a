# A preview's run outlived its gateway

- **Found by:** a tester, a model.
- **Symptom:** The internal run of a preview with a state and an input flow was still running 181 s after its gateway was killed, and used its owner's quota.
- **Cause:** That of [the preview of a chain](bug-chain-preview-never-fails-over.md), whose fix and test also cover this.
