# review-7

- Found by: a model tester.
- Symptom: With translated messages, an exceeded quota ended the node.
- Cause: The error is recognized by its English text.
- Fix: The launcher sets `LANGUAGE=C`.
- Test: LauncherIT, which was not run without the fix.
- Script: It passes.
- Cost: None known. Speed was not measured.
