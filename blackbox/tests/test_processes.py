"""The rig starts a node again as soon as it has ended, so it must not say that too soon."""

import os
import subprocess
import sys
import unittest
from pathlib import Path
from unittest import mock

from ..rig import Node, wait_until

# Its first thread ends at once, and its second when the input does.
OUTLIVES_ITS_FIRST_THREAD = """
import ctypes, os, threading
threading.Thread(target=lambda: (os.read(0, 1), os._exit(0))).start()
ctypes.CDLL(None).pthread_exit(None)
"""


class Ending(unittest.TestCase):
    def test_a_node_is_alive_until_its_last_thread_ends_though_a_list_leaves_that_out(self) -> None:
        with subprocess.Popen([sys.executable, "-c", OUTLIVES_ITS_FIRST_THREAD], stdin=subprocess.PIPE) as child:
            node, first = Node("bank", 0, child.pid, [], "", ""), Path(f"/proc/{child.pid}/task/{child.pid}")
            self.assertTrue(wait_until(lambda: ") Z " in (first / "stat").read_text()))
            with mock.patch.object(Path, "iterdir", return_value=[first]):
                self.assertTrue(node.is_alive())
            child.stdin.close()
            os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
            self.assertFalse(node.is_alive())
        self.assertFalse(node.is_alive())
