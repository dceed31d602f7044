"""Finds the strengths of sources of sound above a seafloor from the field that it scatters, by conjugate gradients.

The seafloor is factored once. Each step then takes one solve and one adjoint solve.
Usage: python3 inversion.py, with the package, NumPy and the troth command installed.
"""

import numpy as np
from numpy.typing import NDArray

import troth

FREQUENCY, SOUND_SPEED = 3000.0, 1500.0
SOURCES = np.array([[x, 0.5, 0.4] for x in (0.1, 0.3, 0.5, 0.7, 0.9)])
RECEIVERS = np.array([[x, y, 0.6] for x in np.linspace(0, 1, 8) for y in (0.25, 0.75)])
TRUE_STRENGTHS = np.array([1, 0, 2, 0.5, 0])


def green(targets: NDArray[np.float64], sources: NDArray[np.float64]) -> NDArray[np.complex128]:
    distance = np.linalg.norm(targets[:, None] - sources, axis=2)
    return np.asarray(np.exp(2j * np.pi * FREQUENCY / SOUND_SPEED * distance) / (4 * np.pi * distance))


with troth.Cluster(workers=2) as cluster:
    lu = troth.bem.factor(cluster, seafloor=2500, frequency=FREQUENCY, sound_speed=SOUND_SPEED, tolerance=1e-6)
    to_loads = -green(lu.centres, SOURCES)
    to_field = green(RECEIVERS, lu.centres) * lu.areas
    misfit = to_field @ lu.solve(to_loads @ TRUE_STRENGTHS)  # what was measured, less the field of no sources

    strengths = direction = np.zeros(len(SOURCES), complex)
    steepness = 1.0
    for _ in range(8):
        descent = to_loads.conj().T @ lu.solve_adjoint(to_field.conj().T @ misfit)
        steepness, before = np.vdot(descent, descent).real, steepness
        direction = descent + steepness / before * direction
        change = to_field @ lu.solve(to_loads @ direction)
        step = steepness / np.vdot(change, change).real
        strengths, misfit = strengths + step * direction, misfit - step * change
        print(*(f"{each:.3f}" for each in abs(strengths)))
