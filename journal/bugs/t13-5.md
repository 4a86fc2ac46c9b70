# t13-5: a controller that had joined by `replace` exited during a later refill

- **Found by:** A model tester, on real processes.
- **Symptom:** The refill of its log paused for 4 s, and it exited with a false "this controller was replaced".
- **Cause:** It had joined after the last snapshot, so the partly refilled log had only member lists without it. Ratis closes such a server at its election timeout.
- **Fix, test and cost:** Those of [joining-controller-exit](joining-controller-exit.md), where the same happened during the first copy.
- **Rerun:** The tester's script passed in one run.
