"""What the scripts about money share. Run them from the project's root.

PROGRAMS names another folder than target/release, and SDK another than sdk/typescript/dist. KEEP names a folder for the run's files, whose
story.log has every order, answer and fault.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.getcwd())
