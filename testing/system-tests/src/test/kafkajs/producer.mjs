// Usage: node producer.mjs CLIENT_ID BOOTSTRAP_ADDRESS...
// Prints the address of partition 0's leader. Then sends each word of an input line to all partitions
// of the topic `default` in a concurrent call, and prints `sent`, and `acknowledged` or the error's type.
// A record has an empty key, or none if its word starts with `keyless`.
import { createInterface } from 'node:readline';
import { setImmediate } from 'node:timers/promises';
import kafkajs from 'kafkajs';

const TOPIC = 'default';

/**
 * @param {import('kafkajs').Admin} admin
 * @returns {Promise<string[]>} the address of each partition's leader
 */
async function listLeaders(admin) {
  await admin.connect();
  const { brokers } = await admin.describeCluster();
  const { topics } = await admin.fetchTopicMetadata({ topics: [TOPIC] });
  await admin.disconnect();
  return topics[0].partitions.flatMap(({ leader }) =>
    brokers.filter(({ nodeId }) => nodeId === leader).map(({ host, port }) => `${host}:${port}`),
  );
}

const [clientId, ...brokers] = process.argv.slice(2);
const kafka = new kafkajs.Kafka({ clientId, brokers, logLevel: kafkajs.logLevel.NOTHING });
const leaders = await listLeaders(kafka.admin());
const producer = kafka.producer({ idempotent: true });
await producer.connect();
console.log(leaders[0]);
for await (const line of createInterface({ input: process.stdin })) {
  const result = Promise.all(
    line.split(' ').map((value) => {
      const key = value.startsWith('keyless') ? null : '';
      return producer.send({ topic: TOPIC, messages: leaders.map((_, partition) => ({ partition, key, value })) });
    }),
  ).then(
    () => 'acknowledged',
    (error) => error.type ?? error.cause?.type ?? error.message,
  );
  // With open connections, the requests are written before the next iteration of the event loop.
  await setImmediate();
  console.log('sent');
  console.log(await result);
}
await producer.disconnect();
