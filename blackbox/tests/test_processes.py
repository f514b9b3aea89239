"""No signal goes to an id whose process has been reaped, and no node is started again before it has ended."""

import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path
from unittest import mock

from ..processes import Pid, end_group
from ..rig import Node, wait_until

# Its first thread ends at once, and its second when the input does.
OUTLIVES_ITS_FIRST_THREAD = """
import ctypes, os, threading
threading.Thread(target=lambda: (os.read(0, 1), os._exit(0))).start()
ctypes.CDLL(None).pthread_exit(None)
"""


class Signals(unittest.TestCase):
    def setUp(self):
        self.child = subprocess.Popen(["sleep", "600"], start_new_session=True)
        self.addCleanup(self.child.wait)
        self.addCleanup(self.child.kill)

    def test_a_running_process_is_signalled(self):
        Pid(self.child.pid).signal(signal.SIGTERM)
        self.assertEqual(self.child.wait(60), -signal.SIGTERM)

    def test_a_reaped_process_and_its_group_are_not(self):
        pid = Pid(self.child.pid)
        end_group(self.child)
        with mock.patch("os.kill") as kill, mock.patch("os.killpg") as killpg:
            pid.signal(signal.SIGKILL)
            end_group(self.child)
        self.assertEqual((self.child.returncode, kill.called, killpg.called), (-signal.SIGKILL, False, False))

    def test_nor_is_a_later_process_with_the_same_id(self):
        with mock.patch.object(Pid, "_birth", return_value="earlier"):
            pid = Pid(self.child.pid)
        with mock.patch("os.kill") as kill:
            pid.signal(signal.SIGKILL)
        kill.assert_not_called()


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
