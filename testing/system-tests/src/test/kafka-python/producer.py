"""Sends each line of standard input to partition 0 of `default`, and prints the outcome.

Usage: producer.py BOOTSTRAP DELIVERY_TIMEOUT_MS [API_VERSION]
"""

import logging
import sys

from kafka import KafkaProducer
from kafka.errors import KafkaError

logging.basicConfig(stream=sys.stdout, level=logging.WARNING)
producer: KafkaProducer = KafkaProducer(
    bootstrap_servers=sys.argv[1],
    enable_idempotence=True,
    api_version=tuple(map(int, sys.argv[3].split("."))) if len(sys.argv) > 3 else None,
    request_timeout_ms=5000,
    delivery_timeout_ms=int(sys.argv[2]),
)
for line in sys.stdin:
    value: str = line.strip()
    try:
        producer.send("default", value.encode(), partition=0).get()
        print(f"{value}: acknowledged", flush=True)
    except KafkaError as error:
        print(f"{value}: {error!r}", flush=True)
