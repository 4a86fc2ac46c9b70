
On the node, a trim stores the fingerprint of its last entry, and a member that lacks it asks the others (`TrimScenarioTest`). With that, the script passes.
