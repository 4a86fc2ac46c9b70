
On the node, a trim stores the fingerprint of its last entry, and a member that lacks it asks the others (`TrimScenarioTest`). With that, the script passes.
- Cost: A position after a lost range, or after a trim of an earlier release, cannot be compared and is refused.
