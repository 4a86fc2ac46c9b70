# undecidable-checkpoint-save: a client of c7801336 got `PAYLOAD_TOO_LARGE` for every save

- **Found by:** A model, as a lead. Reproduced on real processes with that client.
- **Symptom:** After `node rebuild` and `accept-data-loss`, a running store whose next request id was in the lost range failed each save, although the newest value was intact.
- **Cause:** That code is the fallback of `REQUEST_UNDECIDABLE`, and the client does not take it as a conflict.
- **Fix:** Such a client gets `REQUEST_EXPIRED` for a register in `checkpoints`. That is true, because a register's ids are consecutive. A node cannot recognize another checkpoint topic. The load of a lost value still fails with the fallback, and a message that names the cause.
- **Test:** `RequestRefuserTest`.
- **Rerun:** The saves succeed.
- **Cost:** None known.
