"""One run, in a process of its own. It is given its name, a folder for its result, and the scale."""

import sys
from pathlib import Path

from .runs import run

name, folder, scale = sys.argv[1:]
run(name, Path(folder), float(scale)).save(Path(folder))
