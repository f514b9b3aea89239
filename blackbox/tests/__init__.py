import os
from pathlib import Path

PROGRAMS = Path(os.environ.get("TALLYLINE_BIN", "target/release")).resolve()
