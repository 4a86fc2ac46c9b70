# t26-3: a rolling restart waited at a draining node without a spare

- **Found by:** A model tester, on real processes.
- **Symptom:** Its chains stayed short, and `/ready` failed until `undrain`.
- **Cause:** A draining node could not rejoin, and nothing could replace it.
- **Fix and test:** See [t22-3](t22-3.md).
