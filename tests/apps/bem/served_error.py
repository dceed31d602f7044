"""served_error.py DIR BIN RADIUS solves on a sphere of 1 m and a smaller one. It prints the true and the said error."""

import sys

import meshio
import numpy as np
import troth
from reference import corners_of, loose_triangles, sphere
from wide_reference import error_of, wide_matrix, wide_solve

folder, programs, radius = sys.argv[1:]
corners = np.r_[corners_of(sphere(2)) + [3, 0, 0], corners_of(sphere(1, float(radius)))]
meshio.write("spheres.msh", loose_triangles(corners.reshape(-1, 3)), "gmsh")
matrix = wide_matrix(corners)
load = (matrix @ np.random.default_rng(1).normal(size=len(matrix))).astype(float)
cluster = troth.Cluster.join(folder, command=f"{programs}/troth")
with troth.bem.factor(cluster, "spheres.msh", tolerance=1e-4, arguments=["--units=m"],
                      program=f"{programs}/troth-bem") as lu:
    print(error_of(lu.solve(load), wide_solve(matrix, load)), lu.error)
