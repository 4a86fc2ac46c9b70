# The HTTP port disconnected a reader that was still receiving

- **Id:** new
- **Found by:** A model tester of the clients, on 1.2.0.
- **Symptom:** A page or line that took over 60 s was cut off, so `follow_log` never passed an entry of 1 MiB at 64 kbit/s.
- **Cause:** Netty's `IdleStateHandler` ignores the progress of a write for its first event.
- **Fix:** `IdleTimeoutHandler` counts the events of consecutive intervals of 10 s.
- **Test:** `IdleTimeoutHandlerTest`.
- **Rerun:** `slow_link_reader_is_disconnected.py` holds.
- **Cost:** An idle connection has a timer every 10 s instead of every 60 s.
