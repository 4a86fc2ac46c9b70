# t20-3: retention freed no full disk after spares had replaced its node

- **Found by:** A model tester, on real processes.
- **Symptom:** Neither size nor age limits trimmed. After `log trim`, one holder kept everything.
- **Cause:** Only the head proposes trims, and it was empty. A holder outside the chain trims only once a member has confirmed its history, which an incomplete one cannot.
- **Fix and test:** See [t20-2](t20-2.md).
