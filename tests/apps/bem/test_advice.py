"""Each refusal of a file that advises options is lifted by them."""

import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

BEM = Path(os.environ["TROTH_BIN"]) / "troth-bem"
ROWS = "0,0,5\n1000,0,6\n0,900,7\n1100,950,9\n"
FULL = "x (m),y (m),depth (m)\n"
GRID = "ncols 2\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 1000\n5 6\n7 9\n"
MESH = "$MeshFormat\n2.2 0 8\n$EndMeshFormat\n$Nodes\n3\n1 0 0 0\n2 1 0 0\n3 1 1 0\n$EndNodes\n" \
       "$Elements\n1\n1 2 2 0 1 1 2 3\n$EndElements\n"
# What a user would fill in.
BLANKS = {"--units": "m", "--height-units": "cm", "--vertical": "depth", "--columns": "1,2,3",
          "--receiver-columns": "1,2,3", "--rhs-columns": "re,re"}


def with_cell(cell: str) -> str:
    return ROWS.replace("\n", f",{cell}\n")


SURFACES = [
    "Bay\n" + ROWS, "Bay\nLeg 2\n" + FULL + ROWS, "All in feet\n" + FULL + ROWS, "All in feet\n" + ROWS,
    "Bay\nNorthing Easting Water Depth\n" + ROWS.replace(",", " "), "x,y,depth,remarks\n" + ROWS,
    "Depths in feet\n" + GRID, "Bay\n" + GRID, MESH + "In feet\n", MESH + "Depth of the hull\n",
    "x,y,z,notes\n" + with_cell("calm"), FULL.strip() + ",in feet\n" + with_cell("calm"), with_cell("3"),
    "x,y,z,depth\n" + with_cell("3"), "a,b,c\n" + ROWS, "x,y,value\n" + ROWS, "Ship x,Ship y,z\n" + ROWS,
    "x,y,z (pieds)\n" + ROWS, "x (ft),y (m),z (m)\n" + ROWS, "x,y,z (ft)\n" + ROWS, "x (ft),y (ft),z\n" + ROWS,
    "5.1,60.1,-100\n5.2,60.1,-110\n5.1,60.2,-120\n", FULL + ROWS.replace(",6", ",-6").replace(",7", ",-7"),
    FULL + ROWS + "500,500,-999\n", "x (m),y (m),z\n" + ROWS.replace("\n", "0000\n"), FULL + ROWS + "1,2\n",
    FULL + ROWS + "5,5,deep\n", FULL + ROWS + ",5,5\n", FULL + ROWS + "# 5,5,5\n", "0,1,2\n" + ROWS,
    FULL + "0;0;2.005\n1.000;0;2.006\n0;900;2.007\n", "n,x,y,z\na,0,0,5\nb,100,0,6\nc,0,100,7\nTotal,100,100,18\n",
]
RECEIVERS = [
    "Array\nx,y,z\n5,6,7\n", "x,y,z,k\n5,6,7,100\n", "Ship x (m),Ship y (m),z\n5,6,7\n", "5,6,7,8\n", "a,b,c\n5,6,7\n",
    "first x and then y\n5,6,7\n",
]
# No option states the units or the sign of receivers, or applies a sign.
MENDED_BY_HAND = [
    ("at", "Ship x,Ship y,Ship z\n5,6,7\n"), ("at", "x,y,z (pieds)\n5,6,7\n"), ("at", "In feet\nx,y,z\n5,6,7\n"),
    ("at", "x (ft),y (m),z\n5,6,7\n"), ("at", "x,y,depth\n5,6,7\n1,2,-3\n"), ("in", "x (west),y,z\n" + ROWS),
    ("f", "Re(p),-Im(p)\n7,1.5\n8,3.5\n"),
]
LOADS = [
    "# scale factor 0.01\n7\n8\n", "p (kPa)\n7\n8\n", "one two three\n7\n8\n", "p,notes\n7,calm\n8,calm\n",
    "size,phase\n7,1.5\n8,3.5\n", "real part imaginary part\n7 1\n8 3\n",
    "Re(p),q\n7,1.5\n8,3.5\n", "point,p\n7.5,1\n8,3\n",
    "4,500.25\n2,750.5\n",
]


class AdviceTest(unittest.TestCase):
    def refusal(self, name: str, text: str, options: list[str]) -> str:
        with tempfile.TemporaryDirectory() as folder:
            for file, contents in {"in": FULL + ROWS, name: text}.items():
                Path(folder, file).write_text(contents)
            words = {"in": [], "at": ["--receivers", "at"], "f": ["--rhs", "./f"]}[name]
            ended = subprocess.run([BEM, "in", *words, *options], cwd=folder, capture_output=True, text=True,
                                   stdin=subprocess.DEVNULL, env={**os.environ, "TROTH_WORKERS": "1"})
        return ended.stderr if ended.returncode else ""

    def choices_in(self, message: str) -> list[list[str]]:
        """Each is the options of one reading."""
        choices = []
        for part in re.split(r",? or\b", re.sub(r'"[^"]*"', "", message)):
            words = []
            for option, value in re.findall(r"(--[a-z-]+)(?: ([^\s;]*[^\s;,]))?", part):
                is_blank = not value or value.isupper() or "|" in value
                words += [option, BLANKS[option] if is_blank else value]
            choices += [words] * bool(words)
        return choices

    def assert_lifted(self, name: str, text: str) -> None:
        """Every choice ends that refusal, and some choice leads to a solution."""
        def leads_on(given: list[str], message: str) -> bool:
            self.assertLess(len(given), 12, message)
            solved = False
            for choice in self.choices_in(message):
                following = self.refusal(name, text, given + choice)
                self.assertNotEqual(following, message, choice)
                solved |= not following or leads_on(given + choice, following)
            return solved

        message = self.refusal(name, text, [])
        self.assertTrue(self.choices_in(message), message)
        self.assertTrue(leads_on([], message), message)

    def test_every_advised_option_works(self) -> None:
        for name, texts in (("in", SURFACES), ("at", RECEIVERS), ("f", LOADS)):
            for text in texts:
                with self.subTest(text):
                    self.assert_lifted(name, text)

    def test_none_is_advised_where_none_would_help(self) -> None:
        for name, text in MENDED_BY_HAND:
            with self.subTest(text):
                message = self.refusal(name, text, [])
                self.assertRegex(message, rf"{name}, line \d")
                self.assertEqual(self.choices_in(message), [])

    def test_an_option_may_spell_a_files_path_otherwise(self) -> None:
        self.assertEqual(self.refusal("f", "# by hand\n7\n8\n", ["--ignore-text", "f"]), "")
