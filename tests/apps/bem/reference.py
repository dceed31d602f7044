"""Surfaces to solve on, and the dense matrix by a method that shares nothing with the solver's."""

import meshio
import numpy as np


def loose_triangles(points: np.ndarray) -> meshio.Mesh:
    return meshio.Mesh(points, [("triangle", np.arange(len(points)).reshape(-1, 3))])


def sphere(refinements: int, radius: float = 1) -> meshio.Mesh:
    """An octahedron whose triangles are cut in four again and again. Neighbours do not share points."""
    axes = np.eye(3)
    corners = np.array([axes * [[x], [y], [z]] for x in (1, -1) for y in (1, -1) for z in (1, -1)])
    for _ in range(refinements):
        middles = corners + np.roll(corners, -1, axis=1)
        middles /= np.linalg.norm(middles, axis=2, keepdims=True)
        tips = [np.stack([corners[:, i], middles[:, i], middles[:, i - 1]], axis=1) for i in range(3)]
        corners = np.concatenate([middles, *tips])
    return loose_triangles(radius * corners.reshape(-1, 3))


def sphere_scatters(cosines: np.ndarray, turn: float) -> np.ndarray:
    """The series for the density that a falling wave leaves on a sound-soft sphere of radius 1."""
    hankel = [np.exp(1j * turn) * -1j / turn, np.exp(1j * turn) * -(turn + 1j) / turn**2]
    for order in range(1, int(turn) + 12):
        hankel.append((2 * order + 1) / turn * hankel[-1] - hankel[-2])
    terms = [-(2 * order + 1) * (-1j)**order / (1j * turn * value) for order, value in enumerate(hankel)]
    return np.polynomial.legendre.legval(cosines, terms)


def graded_soundings(random: np.random.Generator) -> np.ndarray:
    """Rings that close in on one or two sites of a bumpy slope, over three to six decades."""
    plans = [np.mgrid[-1:1:7j, -1:1:7j].reshape(2, -1).T * 900]
    sites = random.integers(1, 3)
    for site in range(sites):
        radii = np.geomspace(100, 10 ** random.uniform(-4, -1), 44 // sites)
        angles = np.linspace(0, 2 * np.pi, 9, endpoint=False) + random.uniform(0, 6, (len(radii), 1))
        rings = (radii[:, None] * np.exp(1j * angles)).ravel() + 150 + 150j - 600 * site
        plans.append(np.c_[rings.real, rings.imag])
    plan = np.concatenate(plans)
    return np.c_[plan + 5000, random.uniform(0, 0.05) * plan[:, 0] + 5 * np.sin(plan[:, 1] / 200) - 80]


def corners_of(mesh: meshio.Mesh) -> np.ndarray:
    return mesh.points[mesh.cells_dict["triangle"]]


def exact_integrals(corners: np.ndarray, points: np.ndarray, rule: tuple[np.ndarray, np.ndarray]) -> np.ndarray:
    """The integral of 1/r over each triangle, in polar coordinates about the foot of its point."""
    normal = np.cross(corners[:, 1] - corners[:, 0], corners[:, 2] - corners[:, 0])
    normal /= np.linalg.norm(normal, axis=1, keepdims=True)
    height = np.abs(np.sum((points - corners[:, 0]) * normal, axis=1))[:, None]
    nodes, weights = rule
    total = np.zeros(len(points))
    for edge in range(3):
        start = corners[:, edge] - points
        along = corners[:, edge - 2] - corners[:, edge]
        length = np.linalg.norm(along, axis=1, keepdims=True)
        aside = np.linalg.norm(np.cross(start, along), axis=1, keepdims=True) / length
        offset = np.sum(start * along, axis=1, keepdims=True) / length + length * ((nodes + 1) / 2)
        distance = np.sqrt(aside**2 + offset**2)
        total += np.sum(np.cross(start, along) * normal, axis=1) * (1 / (distance + height) @ weights) / 2
    return total


def dense_matrix(corners: np.ndarray, wavenumber: float = 0, reach: float = 4, nodes: int = 300) -> np.ndarray:
    """Takes densities to potentials at the triangles' centres."""
    centres = corners.mean(axis=1)
    areas = np.linalg.norm(np.cross(corners[:, 1] - corners[:, 0], corners[:, 2] - corners[:, 0]), axis=1) / 2
    radii = np.linalg.norm(corners - centres[:, None], axis=2).max(axis=1)
    distance = np.linalg.norm(centres[:, None] - centres, axis=2)
    targets, sources = np.nonzero(distance < reach * radii)
    np.fill_diagonal(distance, 1e-100)
    static = areas / distance
    rule = np.polynomial.legendre.leggauss(nodes)
    for part in np.array_split(np.arange(len(targets)), 1 + len(targets) // 100):
        static[targets[part], sources[part]] = exact_integrals(corners[sources[part]], centres[targets[part]], rule)
    return (static + areas * np.expm1(1j * wavenumber * distance) / distance) / (4 * np.pi)
