# A full heap refused a block while another thread gave its pages back

**Found by** a model reading the code.

**How it showed.** A test with one hole and two threads. A job's heap has room for twice its budget, so none was seen to meet it.

**Cause.** Small free ranges leave the store during that system call.

**Fix.** An allocation that finds no other room waits for them.

**Test.** `Heap.AFullHeapServesItsOnlyHoleWhileThatGoesBackToTheSystem`.

**Cost.** None unless the heap is full.
