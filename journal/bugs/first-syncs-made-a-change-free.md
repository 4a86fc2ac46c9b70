# A change counted as free in the first second of load

- **Found by:** a model developer, in the simulator's `NoisyClusterScenario`. Separate machines showed it at 1.2.0, with removals for 24 to 30 ms in the first 0.6 s of load.
- **Symptom:** Members were removed for delays of 24 to 27 ms in the first second after an idle time, where the cost of a change was 40 ms.
- **Cause:** `DelayMeter` reported no delay until a window of 1 s with a sync had ended, and `ChangeCost` took that as a cost of 0.
- **Fix:** The first sync ends the window.
- **Test:** `DelayMeterTest.reportsTheFirstSyncBeforeTheWindowEnds`.
