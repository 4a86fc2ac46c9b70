# t24-1: a delayed write fences a static member

- **Found by:** A model tester, on real processes, in the first fix of t23-5.
- **Symptom:** A snapshot whose write had timed out was committed after the outage, and the member's later id was fenced.
- **Cause, fix, test, rerun and cost:** See [t23-5](t23-5.md).
