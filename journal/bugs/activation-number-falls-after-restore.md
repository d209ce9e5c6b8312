# Activation numbers fell after `discard-lost` in a restored table

An independent test of the operator's commands discarded a partition's activation counter, restored a backup of that table, and discarded
the counter again. The next activation number was below an earlier one.

A discard derives the new counter from the log index, which bounds it. A restore copied the counter, but its log starts at index 1.

A restore now resets the counter. The version epoch in the high bits keeps the numbers rising, so that costs nothing.
`TestLogIndexBoundsRestoredActivationCounter` fails without it. A table that `2d6563a` has restored after a discard keeps its high
counter until it is restored again: once that record is lost, nothing tells its value.
