"""The README's known issues and the scripts here name each other."""

import re
import unittest

from run import HERE, scripts


class Listed(unittest.TestCase):
    def test_each_script_is_a_known_issue_and_each_that_is_named_exists(self) -> None:
        issues = (HERE.parent / "README.md").read_text().partition("\n## Known issues\n")[2]
        self.assertEqual(set(re.findall(r"\(pinned/\w+/([\w-]+)\.py\)", issues)), scripts().keys())
