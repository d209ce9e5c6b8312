# Healthy residents started one at a time in every deployment after a crash loop

An independent test of the clients killed a worker three times, 1 s after its start. Its 15 residents then took 28 s to start in each later deployment, although they had run well in between.

**Cause.** Only another loss of the worker reset a Run function's loss counts, and a drain is none. A stored loss in isolation stayed until the function committed a change.

**Fix.** Every end of a Run task that has outlasted its losses resets them. A stored one is cleared after 30 s of running.

The first start after such a crash loop is still isolated, but in growing groups ([lost-workers.md](../lost-workers.md)).
