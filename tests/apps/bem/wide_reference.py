"""The dense system in long doubles. Its integrals are inverse hyperbolic sines and tangents in each side's own frame,
where the solver's are logarithms of distances and one solid angle."""

import numpy as np

PI = 4 * np.arctan(np.longdouble(1))


def length(vectors: np.ndarray) -> np.ndarray:
    return np.sqrt((abs(vectors) ** 2).sum(axis=-1))


def areas_of(corners: np.ndarray) -> np.ndarray:
    sides = corners.astype(np.longdouble)[:, 1:] - corners[:, :1]
    return length(np.cross(sides[:, 0], sides[:, 1])) / 2


def integrals(corners: np.ndarray, points: np.ndarray) -> np.ndarray:
    """Of 1/r over each triangle, from its point."""
    normal = np.cross(corners[:, 1] - corners[:, 0], corners[:, 2] - corners[:, 0])
    normal /= length(normal)[:, None]
    height = abs(((points - corners[:, 0]) * normal).sum(axis=1))
    total = np.zeros_like(height)
    for side in range(3):
        along = corners[:, side - 2] - corners[:, side]
        along /= length(along)[:, None]
        aside = ((corners[:, side] - points) * np.cross(along, normal)).sum(axis=1)
        nearest = np.hypot(aside, height) + 1e-300
        for sign, end in ((-1, corners[:, side] - points), (1, corners[:, side - 2] - points)):
            ahead = (end * along).sum(axis=1)
            total += sign * (aside * np.arcsinh(ahead / nearest)
                             - height * np.arctan2(aside * ahead, nearest**2 + height * length(end)))
    return total


def wave(distance: np.ndarray, wavenumber: float) -> np.ndarray:
    """(exp(i k r) - 1) / r."""
    half = wavenumber * distance / 2 + 1e-300
    return wavenumber * np.sin(half) / half * (1j * np.cos(half) - np.sin(half))


def mean_wave(corners: np.ndarray, seen: np.ndarray, wavenumber: float) -> np.ndarray:
    """Over each triangle, from each point that it is `seen` from."""
    corners, seen = corners.astype(float), seen.astype(float)
    middles = corners.mean(axis=1)
    arms, seen = corners - middles[:, None], seen - middles
    # The centre, the corners and the middles of the sides integrate cubics.
    rule = [(9 / 20, 0), *((weight, part * arms[:, i]) for weight, part in ((1 / 20, 1), (2 / 15, -0.5))
                           for i in range(3))]
    means = sum(weight * wave(length(seen - place), wavenumber) for weight, place in rule)
    # From close by, Gauss's rule along and across the rays from the centre, where a cell's own wave has a tip.
    close = np.nonzero(length(seen) < 2 * length(arms).max(axis=1))
    seen, arms = seen[close][:, None], arms[close[1]]
    nodes, weights = np.polynomial.legendre.leggauss(6)
    gauss = list(zip((nodes + 1) / 2, weights / 2))
    means[close] = sum(2 * out * weight * other
                       * wave(length(seen - out * (along * arms + (1 - along) * np.roll(arms, 1, axis=1))), wavenumber)
                       for out, weight in gauss for along, other in gauss).mean(axis=1)
    return means


def wide_matrix(corners: np.ndarray, wavenumber: float = 0, exact: bool = False,
                rows: slice = slice(None)) -> np.ndarray:
    """Takes densities to potentials, by the solver's rules or with every integral `exact`."""
    wide = corners.astype(np.longdouble)
    own = wide - wide[:, :1]
    middles = own.mean(axis=1)
    seen = wide[rows, None, 0] - wide[:, 0] + middles[rows, None]  # each centre from each first corner
    distance = length(seen - middles)
    near = np.nonzero((distance < 4 * length(own - middles[:, None]).max(axis=1)) | exact)
    areas = areas_of(corners)
    matrix = areas / (distance + (distance == 0))
    matrix[near] = integrals(own[near[1]], seen[near])
    if wavenumber:
        matrix = matrix + areas * (mean_wave(own, seen, wavenumber) if exact else wave(distance, wavenumber))
    return matrix / (4 * PI)


def wide_solve(matrix: np.ndarray, loads: np.ndarray) -> np.ndarray:
    sizes = abs(matrix).max(axis=0)
    even = matrix / sizes
    inverse = np.linalg.inv(even.astype(complex))
    solution = np.zeros(loads.shape, np.clongdouble)
    for _ in range(6):
        solution += inverse @ (loads - even @ solution).astype(complex)
    return (solution.T / sizes).T


def error_of(found: np.ndarray, exact: np.ndarray, weights: np.ndarray | float = 1) -> float:
    """That of the worst column."""
    sizes = length(exact.T * weights) + np.finfo(np.longdouble).tiny
    return float(np.max(length((found - exact).T * weights) / sizes))
