# halt-restart: A restart of the controllers ended a halt that needed an adoption

- **Found by:** a model tester as a lead, and reproduced by another model.
- **Symptom:** Half of the nodes were declared lost during a halt, and status named the adoption. After a restart, the controllers resumed without it,
  although only the lost nodes might have known a raised retention limit or a further node.
- **Cause:** Each restart clears the declarations of the halt ([leads-3](leads-3.md)), and those nodes then no longer counted as missing catalogs.
- **Fix:** `RestoreRecord.lostWitnessIds` keeps them until the halt ends.
- **Test:** `RestoreTest.stillRequiresAdoptionAfterRestartDuringHalt` failed without the fix.
- **Rerun:** A new script failed before the fix and passed after it, in one run each.
- **Cost:** A new field in the settings. After such a restart, the nodes must be declared lost again.
