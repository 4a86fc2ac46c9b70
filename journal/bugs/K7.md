# K7

- Found by: a model tester.
- Symptom: A removed node served a range that was given up.
- Cause: Reads below the commit offset and subscriptions needed no confirmation.
- Fix: `ReadLease`: a member sends entries only within 3 s of a confirmation by a controller majority or by every member, and answers `OFFSET_LOST` only 3.15 s after it has learned of the loss in an active epoch. A barrier for every read was tried first. It stopped old reads whenever a member was down, and missed running subscriptions. A chain that is declared lost while all its members run and reach each other still serves the range: it cannot tell that from an outage of the controllers, in which reads must go on.
- Test: DataLossScenarioTest.servesNoLostEntryFromRemovedNodeWithOutdatedTable, pushesNoLostEntryToRunningSubscriptionOfRemovedNode and reportsNoLossWhileLeaseOfRemovedNodeLasts.
- Script: It passes.
- Cost: Old entries are unreadable at a node that reaches neither the controllers nor all members, because a removed node sees the same. `OFFSET_LOST` comes 3.15 s later, also after a member's restart. It needs the clock rates of P6.
