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


def corners_of(mesh: meshio.Mesh) -> np.ndarray:
    return mesh.points[mesh.cells_dict["triangle"]]


def exact_integrals(corners: np.ndarray, points: np.ndarray) -> np.ndarray:
    """The integral of 1/r over each triangle, in polar coordinates about the foot of its point."""
    normal = np.cross(corners[:, 1] - corners[:, 0], corners[:, 2] - corners[:, 0])
    normal /= np.linalg.norm(normal, axis=1, keepdims=True)
    height = np.abs(np.sum((points - corners[:, 0]) * normal, axis=1))[:, None]
    nodes, weights = np.polynomial.legendre.leggauss(300)
    total = np.zeros(len(points))
    for edge in range(3):
        start = corners[:, edge] - points
        along = corners[:, edge - 2] - corners[:, edge]
        distance = np.linalg.norm(start[:, None] + along[:, None] * (nodes[:, None] + 1) / 2, axis=2)
        total += np.sum(np.cross(start, along) * normal, axis=1) * (1 / (distance + height) @ weights) / 2
    return total


def dense_matrix(corners: np.ndarray, wavenumber: float = 0) -> np.ndarray:
    """Takes densities to potentials at the triangles' centres."""
    centres = corners.mean(axis=1)
    areas = np.linalg.norm(np.cross(corners[:, 1] - corners[:, 0], corners[:, 2] - corners[:, 0]), axis=1) / 2
    reach = 4 * np.linalg.norm(corners - centres[:, None], axis=2).max(axis=1)
    distance = np.linalg.norm(centres[:, None] - centres, axis=2)
    targets, sources = np.nonzero(distance < reach)
    np.fill_diagonal(distance, 1e-100)
    static = areas / distance
    for part in np.array_split(np.arange(len(targets)), 1 + len(targets) // 500):
        static[targets[part], sources[part]] = exact_integrals(corners[sources[part]], centres[targets[part]])
    return (static + areas * np.expm1(1j * wavenumber * distance) / distance) / (4 * np.pi)
