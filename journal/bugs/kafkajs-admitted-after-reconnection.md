# One broker restart admitted a refused kafkajs producer (known-7 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** The producer stored a keyless record in two partitions.
- **Cause:** A connection whose first correlation id was 1 counted as kafka-python's. kafkajs starts with that id when it reconnects after one request.
- **Fix:** The exemption is gone. A remembered refusal would be lost in the restart. A mark in the producer id needs evidence in InitProducerId, but both clients send the same request, with a timeout of 60 s.
- **Test:** `KafkaProtocolIT.refusesKafkaJsOnAConnectionThatItReopensAfterOneRequest`, seen to fail without the fix.
- **Cost:** An idempotent kafka-python producer with an `api_version` below 2.4 is refused. The node's log says to remove that setting.
