# A temporary Python cluster's results end with it

This was weighed as a loss of confirmed data, and left. The manual has always said that the folder goes with its results, and programs rely on that for their disks.
It goes only once no `Cluster`, `Job` or `Result` is left through which anything could be asked for. A kill of Python keeps the results, and a named folder keeps everything.
