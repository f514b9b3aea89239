"""With one of only two archives down, validators stop before their disks are full, and go on when it returns."""

import os
import runpy
from pathlib import Path

os.environ["ARCHIVES"] = "2"
runpy.run_path(str(Path(__file__).with_name("one-archive-halts-the-network.py")))
