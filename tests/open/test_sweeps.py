"""What a sweep of troth-bem loses to one frequency."""

import itertools
import math
import subprocess

from harness import BIN, PATIENCE_SECONDS, ClusterTest


def cube(cuts: int) -> str:
    """The faces of a unit cube, in Gmsh 2.2. Neighbours do not share points."""
    points = []
    for axis, side, row, column in itertools.product(range(3), (0, 1), range(cuts), range(cuts)):
        for down, across in ((0, 0), (1, 0), (1, 1), (0, 1)):
            point = [side, (row + down) / cuts, (column + across) / cuts]
            points.append(point[axis:] + point[:axis])
    nodes = [f"{number} {x} {y} {z}" for number, (x, y, z) in enumerate(points, 1)]
    faces = [f"{first} 3 0 {first} {first + 1} {first + 2} {first + 3}" for first in range(1, len(points), 4)]
    lines = ["$MeshFormat", "2.2 0 8", "$EndMeshFormat", "$Nodes", len(nodes), *nodes, "$EndNodes"]
    return "".join(f"{line}\n" for line in [*lines, "$Elements", len(faces), *faces, "$EndElements"])


class SweepTest(ClusterTest):
    def sweep(self, folder: str, *frequencies: float) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(
            [BIN / "troth-bem", "cube.msh", "--out", folder, "--frequencies", ",".join(map(str, frequencies))],
            cwd=self.scratch,
            env={**self.environment, "TROTH_WORKERS": "2"},
            capture_output=True,
            text=True,
            timeout=PATIENCE_SECONDS,
        )

    def test_a_sweep_through_a_resonance_gives_its_other_frequencies(self) -> None:
        (self.scratch / "cube.msh").write_text(cube(8))
        sound = self.sweep("sound", 500, 1000)
        self.assertEqual(sound.returncode, 0, sound.stderr)
        resonance = round(1500 * math.sqrt(3) / 2)  # the lowest of a cube of water one metre wide
        errors = self.sweep("all", 500, 1000, resonance).stderr
        self.assertTrue(list(self.scratch.glob("all/*.npy")), f"the sweep left no files: {errors}")
