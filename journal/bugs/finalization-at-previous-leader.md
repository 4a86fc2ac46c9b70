# `finalize-upgrade` succeeded at a leader of the previous release

- **Id:** new
- **Found by:** `UpgradeIT`, once it rolled from 1.2.0.
- **Symptom:** The command exited 0 with "The cluster is already at version 4", so an operator could take a partial upgrade for a finalized one.
- **Cause:** The request names no version, and that leader finalizes to its own.
- **Fix:** The command line asks for a preview first, and fails at that answer. Status would show the leader's release, but needs a further permission.
- **Test:** `UpgradeIT.assertFinalizationIsRefused`.
- **Rerun:** That test passes.
- **Cost:** One more request.
