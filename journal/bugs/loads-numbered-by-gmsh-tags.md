# Loads numbered by Gmsh's tags went to other nodes

**Found by** a model testing the solver with a partitioned mesh.

- **How it showed.** A table `node,f`, sorted as the solver demanded, gave a wrong solution with exit 0. Element tags had the same flaw.
- **Cause.** Rows go by position. Their numbers only had to ascend, and a mesh's tags need not.
- **Fix.** The mesh keeps its tags, in 8 bytes a node and a cell. A column that has them in the mesh's order is accepted, and in any other order refused. A first column of tags under an unknown name is refused too,
  and so is a column `node` if the surface has as many cells as points, where the rows went to the cells. A column skipped by `--rhs-columns` is not checked.
- **Why the rows are not moved.** 1, 2, 3 may be the tags or a count of the rows, and the manual has always gone by position.
- **Tests.** `RightHandSides.NumberedRowsMustFollowAMeshWhoseTagsAreOutOfOrder` and `RowsOfNodesAreNotTakenForAsManyCells`.
