"""librdkafka through confluent-kafka. See `history.py` for the arguments and the output."""

import sys
import threading
import time
from functools import partial

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

TOPIC = "parcels"
GROUP = "librdkafka"
TIMEOUT_S = 10
OUTPUT_LOCK = threading.Lock()


def print_event(kind: str, start_ns: int, partition: int, offset: int, value: str) -> None:
    with OUTPUT_LOCK:
        print(kind, start_ns, time.monotonic_ns(), partition, offset, value, flush=True)


def print_record(kind: str, start_ns: int, record: Message) -> None:
    offset = -1 if record.offset() is None else record.offset()
    print_event(kind, start_ns, record.partition(), offset, record.value().decode())


def report_delivery(start_ns: int, error: KafkaError | None, record: Message) -> None:
    print_record("failed" if error else "acknowledged", start_ns, record)


def produce_records(bootstrap: str, name: str, stop_event: threading.Event) -> None:
    settings = {"enable.idempotence": True, "partitioner": "murmur2_random"}
    producer = Producer({"bootstrap.servers": bootstrap, **settings})
    sequence = 0
    while not stop_event.wait(0.002):
        callback = partial(report_delivery, time.monotonic_ns())
        producer.produce(TOPIC, f"{name}:{sequence}", f"parcel-{sequence % 100}", callback=callback)
        producer.poll(0)
        sequence += 1
    producer.flush()
    print_event("flushed", 0, 0, 0, "-")


def create_consumer(bootstrap: str) -> Consumer:
    settings = {"group.id": GROUP, "auto.offset.reset": "earliest", "enable.auto.commit": False}
    return Consumer({"bootstrap.servers": bootstrap, **settings})


def consume_records(bootstrap: str) -> None:
    consumer = create_consumer(bootstrap)
    consumer.subscribe([TOPIC])
    while True:
        start_ns = time.monotonic_ns()
        next_offsets: dict[int, int] = {}
        for record in consumer.consume(10_000, 0.05):
            if record.error():
                print(record.error(), file=sys.stderr)
            else:
                print_record("consumed", start_ns, record)
                next_offsets[record.partition()] = record.offset() + 1
        offsets = [TopicPartition(TOPIC, index, offset) for index, offset in next_offsets.items()]
        try:
            for result in consumer.commit(offsets=offsets, asynchronous=False) if offsets else []:
                if not result.error:
                    print_event("committed", start_ns, result.partition, result.offset, GROUP)
        except KafkaException as exception:
            print(exception, file=sys.stderr)


def query_offsets(bootstrap: str) -> None:
    consumer = create_consumer(bootstrap)
    indexes = consumer.list_topics(TOPIC).topics[TOPIC].partitions
    while True:
        for index in indexes:
            time.sleep(0.01)
            start_ns = time.monotonic_ns()
            try:
                partition = TopicPartition(TOPIC, index)
                if bounds := consumer.get_watermark_offsets(partition, TIMEOUT_S):
                    print_event("latest", start_ns, index, bounds[1], "-")
                saved = consumer.committed([partition], TIMEOUT_S)[0]
                if not saved.error:
                    print_event("loaded", start_ns, index, max(0, saved.offset), GROUP)
            except KafkaException as exception:
                print(exception, file=sys.stderr)


def main() -> None:
    bootstrap, name = sys.argv[1:]
    stop_event = threading.Event()
    threading.Thread(target=produce_records, args=(bootstrap, name, stop_event)).start()
    threading.Thread(target=query_offsets, args=(bootstrap,)).start()
    threading.Thread(target=consume_records, args=(bootstrap,)).start()
    sys.stdin.read()
    stop_event.set()


if __name__ == "__main__":
    main()
