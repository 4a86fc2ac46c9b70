# t23-3: a kafkajs consumer ended during an outage of the controllers

- **Found by:** A model tester, on real processes.
- **Symptom:** A running member crashed after 27 s, and did not restart.
- **Cause:** Groups had no coordinator for 45 s, which outlasts its retries.
- **Fix and test:** See [groups-without-controllers](groups-without-controllers.md).
