# Numbers with two valid readings become strings

Open. Its script is `known-bugs/numbers-with-two-readings-become-strings`, which leaves out the case of Kafka's midnights.

- **Found by:** a tester, a model. See [what cannot be fixed](../silent-misreads.md#what-cannot-be-fixed).
- **Symptom:** Quoted prices in an export's exact layout, and integers after a first delivery with only an unknown marker, are stored as strings.
- **Why it is open:** A refusal was considered again, and not built. The first would refuse every export of a string column with codes such as `9.5`, and the second every source of trade conditions such as `I`, `4` and `7`. Both work today. The strings lose nothing, and a flow that computes with them does not compile.
