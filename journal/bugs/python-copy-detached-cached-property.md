# A Python step lost the changes that it made through a `cached_property`

**Found by** an independent test of the [copy of shared defaults](python-shared-default-leaked.md), which had caused it.

**Symptom.** `__post_init__` read an index of the state's parcels. Three steps each marked a parcel of that index and emitted a bill, and the mark was never stored.

**Cause.** `copy_value` replaced only the fields. The cached index still referred to the original elements.

**Fix.** A value in which an initializer has filled a `cached_property` is not copied, as in 0.5.0. Its decoded parts and its other defaults are private anyway.

**Two fixes before it caused bugs,** each found by a further independent test:

| Cached values were | Result |
|---|---|
| passed to `copy.deepcopy` | The step got a clone of a module's object, for which `in` was false, and stored 200 instead of 1,800. A shared table of 50,000 rows cost 288 ms a step |
| computed again on the copy | A set that `__post_init__` had filled was empty, and an invoice was billed three times. A property that appends to a field did so twice |

No copy can keep the meaning of arbitrary references, and nothing tells an initializer's new objects from shared ones.

**What remains.** If such a value also has a shared object from its initializer or its default, changes of that object reach other workflows, as in 0.5.0.
`test_step_gets_a_copy_of_a_shared_object_beside_a_cached_value` is expected to fail.

**Tests.** `test_cached_property_refers_to_the_state_that_is_stored`, `test_cached_property_keeps_shared_objects_and_snapshots` and `test_cached_property_runs_once_and_keeps_its_changes`.
