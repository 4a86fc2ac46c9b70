# adoption-loss-preview: An adoption erased the preview of a loss

- **Found by:** a model as a lead, and reproduced by another on real processes.
- **Symptom:** The preview lost 10 entries. The log then ran and was adopted, and `--resume-offset 100 --yes` lost 1,015.
- **Cause:** `Adoption` built a new record of the log without the preview of [operator-8](operator-8.md).
- **Fix:** It copies the preview, which its new epoch outdates.
- **Test:** `RecoveryTest.refusesLossWhosePreviewPrecedesAdoption` failed without the fix.
- **Rerun:** A new script failed before the fix and passed after it, in one run each.
- **Cost:** A preview from before an adoption must be repeated.
- **See also:** [t17-2](t17-2.md), for a table that has lost the preview.
