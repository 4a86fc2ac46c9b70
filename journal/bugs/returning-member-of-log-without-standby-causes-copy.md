# A restart or pause still copied a whole log that had no standby

- **Found by:** reading [the rule](../holder-wait.md), and a new test in the planners' model.
- **Symptom:** A member was stopped and started, or paused for 8 s. Another node copied its whole log, with or without racks or sites.
- **Causes:** After a shutdown, the spare's copy waited only as long as after a crash: 1.5 s below 15 GB. And at any size, the displaced spare of a log without appends counted as a former member, became its standby, and copied everything.
- **Fix:** A node whose last poll says that it is stopping is awaited for 5 minutes, or 20 s up to 256 MiB. A holder with less than half of the log becomes a standby only if a new node could.
- **Test:** The cases of `ReturningHolderTest` without a standby; 14 failed before. The model's nodes now report a deferred copy as `RESTRICTED`, as real ones do.
- **Cost:** After a shutdown without a return, the older entries are on two running nodes and the stopped disk for that long. New entries have three copies, and a further failure starts the copy at once.
- **Open (`copy-after-crash`):** A crash or a silence cannot be told from a lost disk, so the copy starts after 1 s for each 10 GB, and at least 1.5 s or 10 s. A holder that returns displaces the spare, so the waste is at most what is copied in its absence.
  A least wait of 20 s was tried. It delayed every real repair of a small log by that much, and failed seven tests of the repair time. For such a log, the copy is cheaper than the risk.
  A leader that is elected during a shutdown has no last poll, and waits as for a silence.
