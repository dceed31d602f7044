# The unhinted chain

## The questions, written before the machines were started

1. The simulator gives the H-LU with no hints twice the hinted time, and real machines 3.6 times. What is the real last chain made of, and is one machine overloaded?
2. Do the rules that gain in the simulator gain there too?
