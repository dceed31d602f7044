"""Builds the wheel with Debian's tools, installs it, and runs the named tests on it outside the checkout."""

import os
import pathlib
import shutil
import subprocess
import sys
import tempfile

HERE = pathlib.Path(__file__).resolve().parent
ROOT = HERE.parents[1]
PYTHON = "/usr/bin/python3"
PIP = [PYTHON, "-m", "pip", "--quiet", "--no-cache-dir", "--disable-pip-version-check"]

with tempfile.TemporaryDirectory(prefix="troth-wheel-") as name:
    scratch = pathlib.Path(name)
    source = scratch / "source"
    shutil.copytree(ROOT / "python", source / "python")
    shutil.copy(ROOT / "pyproject.toml", source)
    (source / "build/lib").mkdir(parents=True)
    (source / "build/lib/made-by-cmake.a").touch()
    subprocess.run([*PIP, "wheel", "--no-index", "--no-build-isolation", source], cwd=scratch, check=True)
    shutil.rmtree(source)
    subprocess.run([*PIP, "install", "--no-index", "--target", "site", *scratch.glob("*.whl")], cwd=scratch, check=True)
    os.environ["PYTHONPATH"] = f"{scratch / 'site'}:{HERE}:{ROOT / 'tests/apps/bem'}:{os.environ['PYTHONPATH']}"
    os.environ["PATH"] = f"{os.environ['TROTH_BIN']}:{os.environ['PATH']}"
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    sys.exit(subprocess.call([PYTHON, "-B", "-m", "unittest", "-v", *sys.argv[1:]], cwd=scratch))
