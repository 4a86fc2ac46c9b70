# t23-4: ListGroups was empty without the controllers

- **Found by:** A model tester, on real processes.
- **Symptom:** Six seconds into an outage, it returned no groups and no error.
- **Cause:** Each node lists the groups that it coordinates, and none coordinated.
- **Fix and test:** See [groups-without-controllers](groups-without-controllers.md).
