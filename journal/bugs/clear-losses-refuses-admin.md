# `log clear-losses` refused the documented credential (guards-8 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** With `--allow admin,read --topics '*'`, the preview worked and `--yes` failed with "does not allow appends with clientId=chainlog-compactor".
- **Cause:** An admin of all topics had the right to append to snapshot topics, but not to use the client id of their pages.
- **Fix:** `Permissions.coversClientId` grants such an admin that one id.
- **Test:** `CredentialTest.letsOnlyAnAdminOfAllTopicsAppendSnapshotPages`.
- **Cost:** An admin of all topics who also has `append` can use that id in ordinary topics. The check of client ids runs before the topic is known, on nodes and gateways.
