# Peers measure which node is slow

## Problem

On 50 real machines, the tail followed the nodes whose requests took 2 to 4 times as long as those of the median node. They kept their primaries for minutes, and some gained more.
A node's own signals miss the time that a packet waits before it reaches the process, and the pauses in which the process was idle.

## Design

Each primary's node measures how long its followers take to acknowledge an APPEND. The leader compares each node with its peers ([rules](../docs/internals/manager.md#primary-weights)).
