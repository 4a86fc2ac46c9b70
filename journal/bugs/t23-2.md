# t23-2: a kafkajs group stops after a trim

- **Found by:** A model tester, on real processes.
- **Symptom:** A group whose offset was trimmed crashed at every start.
- **Cause, fix, test, rerun and cost:** See [t23-1](t23-1.md).
