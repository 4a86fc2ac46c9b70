# deleted-topic-wait (open): Appends to a deleted topic wait for a dead head

- **Found by:** simulator seed 11012891 at 3bb11848, the only failure among 20,000.
- **Symptom:** A topic was deleted and created again, and the former head stayed down. Eleven appends still waited 110 s after the last fault. No answer was wrong.
- **Cause:** In the trace, the other members refuse each `WatchRoute` with `UNKNOWN_TOPIC`, and the client does not resolve the topic again.
- **Fix:** None was tried. `CachedRoute.learnRoute` already forgets a topic after that refusal of another request.
- **Test:** `SimulationTest.endsAppendsToDeletedTopicWhoseHeadIsDown` replays the seed and is expected to fail. A change to the simulated code can shift the seed, so the fix needs a scenario.
