import sys
from pathlib import Path

from . import tell

sys.exit(tell(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3])))
