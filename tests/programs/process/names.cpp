// Globals of a program that has not included the headers which declare functions of these names.
int wait = 7;
int wait4 = 6;
