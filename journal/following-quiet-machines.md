# Following the quiet machines

## The question for real machines

Does a light probe of how late a machine runs its threads tell the machines that hold chains up, whether they are in use or not?
And does binding each new place from that ranking beat the survey, at `medium` and at 524,288 unknowns on 32 × 8? One host has no such machines.
