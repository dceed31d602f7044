"""Finds the speed of sound in the water from the field that a seafloor scatters, by Gauss-Newton steps.

Usage: python3 inversion.py, with the package, NumPy and the troth command installed.
"""

import numpy as np
from numpy.typing import NDArray

import troth

TRUE_SPEED = 1480.0
RECEIVERS = b"x,y,z\n100,100,50\n300,200,50\n200,400,50\n"


def fields(cluster: troth.Cluster, *speeds: float) -> list[NDArray[np.complex128]]:
    model = ["troth-bem", "--seafloor=256", "--frequencies=1", "--receivers=receivers.csv", "--sound-speed"]
    results = cluster.map(model, speeds, inputs={"receivers.csv": RECEIVERS})
    return [result.array("field.npy") for result in results]


with troth.Cluster(workers=2) as cluster:
    (measured,) = fields(cluster, TRUE_SPEED)
    speed = 1550.0
    for _ in range(4):
        here, beside = fields(cluster, speed, speed + 1)
        slope = beside - here
        speed += float(np.vdot(slope, measured - here).real / np.vdot(slope, slope).real)
        print(f"{speed:.1f} m/s")
