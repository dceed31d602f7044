! For `select rank` in troth.F90: the same statement for each rank of an array.
    rank (1); STATEMENT
    rank (2); STATEMENT
    rank (3); STATEMENT
    rank (4); STATEMENT
    rank (5); STATEMENT
    rank (6); STATEMENT
    rank (7); STATEMENT
    rank (8); STATEMENT
    rank (9); STATEMENT
    rank (10); STATEMENT
    rank (11); STATEMENT
    rank (12); STATEMENT
    rank (13); STATEMENT
    rank (14); STATEMENT
    rank (15); STATEMENT
#undef STATEMENT
