"""No signal goes to an id whose process has been reaped."""

import signal
import subprocess
import unittest
from unittest import mock

from ..processes import Pid, end_group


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
