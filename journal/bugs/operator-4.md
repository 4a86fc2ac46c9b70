# operator-4: Stale nodes served a deleted topic under its reused name (also client-2, client-3)

- **Found by:** a model tester.
- **Symptom:** After a topic was created again, nodes without the controllers acknowledged appends for the deleted one, served its
  entries, and denied the new one.
- **Cause:** A node resolves names from a table of any age, and the controllers reused a name at once.
- **Fix:** A deletion reserves the name until every node that is not lost or removed has polled with that table version
  (`TablePropagation`). A creation waits briefly for that, and is otherwise refused with the ids of the nodes.
- **Test:** `TablePropagationTest.reusesNameOnlyAfterEveryNodeKnowsItsDeletion` failed without the fix.
- **Rerun:** The five scripts expected the creation to succeed during the partition. Adapted copies accept the refusal, end the
  partition briefly, and create the topic during a second one. Each passed in one run.
- **Cost:** While any node is down, a deleted name is reused only after that node returns or is declared lost.
- **Remaining assumption:** a node that is declared lost or removed does not run.
