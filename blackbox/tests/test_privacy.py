"""The search for secrets finds one, and a tripwire trips."""

import base64
import os
import shutil
import socket
import tempfile
import unittest
from pathlib import Path

from .. import journal
from ..rig import Rig, wait_until
from ..rig.privacy import leaks, tripwires
from .test_vectors import VECTORS


class Privacy(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_a_secret_is_found_in_each_form(self):
        secret, log = os.urandom(32), self.folder / "node.log"
        for form in (secret.hex(), secret.hex().upper(), base64.b64encode(secret).decode(), list(secret)):
            log.write_text(f'{{"message": "loaded {form}"}}\n')
            self.assertEqual(leaks({secret.hex(): "node.key"}, [log]), ["node.key in node.log"])
        self.assertEqual(leaks({os.urandom(32).hex(): "node.key"}, [log]), [])

    def test_calling_a_validator_trips_its_wire(self):
        shutil.copy(VECTORS / "network.toml", self.folder)
        record = self.folder / "faults.jsonl"
        true, wire = tripwires(Rig(self.folder, self.folder, journal.Journal(record))).popitem()
        socket.create_connection(wire.strip('"').split(":")).close()
        self.assertTrue(wait_until(lambda: journal.read(record)))
        self.assertEqual(journal.read(record)[0]["address"], true.strip('"'))
