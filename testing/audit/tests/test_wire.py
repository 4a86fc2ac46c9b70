"""The examples of docs/wire-protocol.md."""

import struct
import unittest

from chainlog_audit import wire
from chainlog_audit.history import ACKNOWLEDGED, create_entry

ENTRY_BYTES = bytes.fromhex("00000002 f59dd9c2 000000000000002a 02 7437 6869")


class WireTest(unittest.TestCase):
    def test_encodes_append(self) -> None:
        body = wire.encode_append(3, -1, create_entry("t7", 42, b"hi"), b"hi")
        expected = bytes.fromhex("00000026 05 00000002 00000003 ffffffffffffffff") + ENTRY_BYTES
        self.assertEqual(expected, wire.encode_frame(wire.RequestType.APPEND, 2, body))

    def test_decodes_acknowledgement(self) -> None:
        frame = bytes.fromhex("45 00000002 000000000000002a 00000000000003e8")
        self.assertEqual((2, wire.Response(ACKNOWLEDGED, (42, 1000))), wire.decode_response(frame))

    def test_rejects_any_changed_byte_of_a_batch(self) -> None:
        content = struct.pack(">iiqqq", 1, 1, 4, 1000, 77) + ENTRY_BYTES
        batch = struct.pack(">iI", len(content) + 8, wire.compute_crc32c(content)) + content
        header = struct.pack(">Biqi", 72, 1, -1, 1)
        expected = wire.Batch(4, 1000, 77, [create_entry("t7", 42, b"hi")], len(batch))
        self.assertEqual([expected], wire.decode_response(header + batch)[1].batches)
        for index in range(len(batch)):
            changed = batch[:index] + bytes([batch[index] ^ 1]) + batch[index + 1 :]
            with self.subTest(index=index), self.assertRaises(wire.ProtocolError):
                wire.decode_response(header + changed)
