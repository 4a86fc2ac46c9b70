# Status showed wrong copy rates, and the page's remedy flickered

- **Ids:** status-page-2 and status-page-4 of 1.2.0. **Found by:** a model tester.
- **Symptom:** under a limit of 100 kB/s, the rate alternated between 0 and about 250 kB/s. Without a controller majority, "Waiting for ..." replaced the remedy every 3.5 s.
- **Cause:** the rate is measured over one second, and one fetch uses up several seconds of the limit. Each refresh's timer overwrote the known failure.
- **Fix:** a copy that waits for the limit reports the limit as its rate, and never more. The timer leaves a known failure in place.
- **Tests:** `CopyLimiterTest`, `StatusPageTest.keepsRemedyWhileNextRequestIsUnanswered`. **Cost:** none.
