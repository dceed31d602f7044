"""What gfortran gives Troth for a section of a pointer to a component."""

import subprocess
from pathlib import Path

from bugs import BUILT, TRIGGER, BugTest

HERE = Path(__file__).resolve().parent


class SectionTest(BugTest):
    def test_a_section_of_a_pointer_to_a_component_is_read_in_place(self) -> None:
        libraries = (BUILT / "link_arguments").read_text().split()
        subprocess.run(["gfortran", HERE.parents[1] / "include/troth/troth.F90", HERE / "section.f90", *libraries,
                        "-lstdc++", "-o", "program"], cwd=self.scratch, check=True)
        printed = subprocess.check_output([self.scratch / "program", *["whole"] * (not TRIGGER)], text=True)
        self.assertEqual(printed.split(), ["2", "3", "4"], "it has other elements")
