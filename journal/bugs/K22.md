# K22 (open)

- Found by: a model's runs of `storm.json`.
- Symptom: After an outage and a reconnect of all clients on a saturated machine, some appends finished only when the load ended.
- Attempt: The simulator separates the nodes from the load generator. With 250 clients at 70% and at 90% of a head's capacity, a head crash and an outage of 3 s, the backlog drained at the head's full capacity, apart from single seconds.
- Lead: If peer messages wait in one queue with the clients' requests, nothing commits again, even at 40%: clients resend their windows, and heads change in turn. A node gives peer messages priority, but a machine without spare cores may undo that. This was not tested on real processes.
- Test: That scenario took minutes and was not kept. No test shows the bug, which has only been seen on 32 saturated cores.
