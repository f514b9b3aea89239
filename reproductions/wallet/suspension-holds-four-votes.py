"""D33. A payment with four votes of six keeps its request open while its payer's bank is suspended, unless the payer cancels.

A liar may have given the fifth vote, so the payer may have a timely receipt.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--four", "--no-cancel"]
runpy.run_path(str(Path(__file__).with_name("suspension-keeps-a-request-open.py")))
