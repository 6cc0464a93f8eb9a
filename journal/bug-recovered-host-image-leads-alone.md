# An image of a recovered host leads alone

Open.

- **Found by:** a tester, a model.
- **Symptom:** A host returned on an image from when it had the only voter and the only store of `topology.json`. It served one of three acknowledged rows, and the intact coordinators then followed it.
- **Cause:** Everything that the sole voter can ask is on that image.
- **Attempt:** `SoleVoterCheck` needs most stores of `topology.json`. With that file on the image too, the start equals an ordinary restart before the growth, which must succeed.
