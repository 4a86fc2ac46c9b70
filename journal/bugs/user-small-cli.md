# user-small-cli: exit codes, byte order marks and line endings of the command line

- **Found by:** A model tester, on real processes.
- **Symptom:** Four usage errors exited 1. A byte order mark after line 1 was stored. Carriage returns in the middle of an input
  merged lines. `cluster stop` ignored the cluster that was started last. A slow consumer of `read` caused an error line.
- **Cause:** Separate omissions.
- **Fix:** Each behaves as docs/cli.md says. A carriage return inside any line is refused without `--raw`. The watchdog reports a
  loop in a system call only if an operation waits.
- **Test:** `LineReaderTest` and `CommandContractIT.exitsWithStatus2ForInvalidArguments`. `cluster stop` and the error line have
  no test.
- **Rerun:** The finds had no scripts.
- **Cost:** Inputs with such carriage returns need `--raw`.
