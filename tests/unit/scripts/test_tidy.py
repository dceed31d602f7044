"""scripts/tidy skips a source only if nothing that decides its verdict has changed."""

import json
import os
import pathlib
import re
import shutil
import subprocess
import tempfile
import unittest

ROOT = pathlib.Path(__file__).resolve().parents[3]
FILES = {
    ".clang-tidy": "Checks: '-*,modernize-use-nullptr,misc-unused-using-decls'\n"
                   "WarningsAsErrors: '*'\nHeaderFilterRegex: '.*'\n",
    "src/a/shared.hpp": "#pragma once\ninline int* none() { return 0; }  // NOLINT\nnamespace n { int f(); }\n",
    "src/a/one.cpp": "#include <shared.hpp>\n#ifdef BAD\nint* bad = 0;\n#endif\n",
    "src/a/two.cpp": "typedef int Two;\n",
}


@unittest.skipUnless(shutil.which("clang-tidy-16") and shutil.which("clang-scan-deps-16"), "needs clang-tidy 16")
class VerdictTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        self.root = self.folder / "first"
        (self.root / "src/a").mkdir(parents=True)
        shutil.copytree(ROOT / "scripts", self.root / "scripts")
        for name, text in FILES.items():
            (self.root / name).write_text(text)
        self.assertEqual(self.tidy(), (2, True))

    def tidy(self, flags: str = "") -> tuple[int, bool]:
        """How many sources were checked, and whether all is clean."""
        sources = sorted(self.root.glob("src/a/*.cpp"))
        command = f"c++ -I{self.root}/src -I{self.root}/src/a {flags} -o object"
        database = [{"file": str(source), "command": command} for source in sources]
        (self.root / "compile_commands.json").write_text(json.dumps(database))
        ended = subprocess.run([self.root / "scripts/tidy", self.root, "2", *sources], stdout=subprocess.PIPE,
                               text=True, env={**os.environ, "XDG_CACHE_HOME": str(self.folder)})
        return int(re.findall(r"\d+", ended.stdout)[0]), ended.returncode == 0

    def edit(self, name: str, old: str, new: str) -> None:
        (self.root / name).write_text(FILES[name].replace(old, new))

    def test_a_clone_elsewhere_checks_nothing(self) -> None:
        self.root = shutil.copytree(self.root, self.folder / "second")
        self.assertEqual(self.tidy(), (0, True))

    def test_a_comment_in_a_header_counts_and_a_complaint_is_repeated(self) -> None:
        self.edit("src/a/shared.hpp", "NOLINT", "")
        self.assertEqual([self.tidy(), self.tidy()], [(1, False), (1, False)])

    def test_a_new_header_that_hides_another_counts(self) -> None:
        (self.root / "src/shared.hpp").write_text("inline int* bad = 0;\n")
        self.assertEqual(self.tidy(), (1, False))

    def test_a_missing_header_counts(self) -> None:
        (self.root / "src/a/shared.hpp").unlink()
        self.assertEqual(self.tidy(), (1, False))

    def test_a_flag_counts_and_the_clean_neighbour_is_cleared(self) -> None:
        self.assertEqual([self.tidy("-DBAD"), self.tidy("-DBAD")], [(2, False), (1, False)])

    def test_the_configuration_counts(self) -> None:
        self.edit(".clang-tidy", "-*,", "-*,modernize-use-using,")
        self.assertEqual(self.tidy(), (2, False))

    def test_a_batch_does_not_clear_what_it_cannot_see(self) -> None:
        self.edit("src/a/one.cpp", "#ifdef", "using n::f;\n#ifdef")
        self.assertEqual([self.tidy("-DOTHER"), self.tidy("-DOTHER")], [(2, False), (1, False)])


if __name__ == "__main__":
    unittest.main()
