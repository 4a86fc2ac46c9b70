# A consumer of librdkafka could deadlock when a broker left its metadata

- **Found by:** A model developer. The reproduction was lost.
- **Cause:** In the client. Its main thread handles a failed OffsetForLeaderEpoch, and the thread of a broker that is being removed forgets its partitions. They take two locks in opposite orders ([librdkafka 5476](https://github.com/confluentinc/librdkafka/issues/5476)). A failover changes the epochs and removes the broker in one Metadata response.
- **Fix:** Its consumers get a departed broker, without partitions, for another 30 s. By then the validations have ended.
- **Test:** `KafkaProtocolIT.keepsAFailedBrokerInTheMetadataOfLibrdkafkasConsumers` checks the metadata. No test provokes the deadlock.
- **Cost:** Such a consumer can try the dead address for 30 s. A second failover at the moment of the removal can still cause the deadlock.
