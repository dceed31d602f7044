"""Joins the C++ blocks of a Markdown page into one source file: extract_code.py PAGE OUTPUT."""

import re
import sys
from pathlib import Path

blocks = re.findall(r"^```cpp\n(.*?)^```$", Path(sys.argv[1]).read_text(), re.DOTALL | re.MULTILINE)
Path(sys.argv[2]).write_text("\n".join(blocks))
