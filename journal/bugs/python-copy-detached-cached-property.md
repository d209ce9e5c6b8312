# A Python step lost the changes that it made through a `cached_property`

**Found by** an independent test of the [copy of shared defaults](python-shared-default-leaked.md), which had caused it.

**Symptom.** `__post_init__` read an index of the state's parcels. Three steps each marked a parcel of that index and emitted a bill, and the mark was never stored.

**Cause.** `copy_value` replaced only the fields. The cached index still referred to the original elements.

**Fix.** The other attributes are copied with the same map of copies. A cached scalar is kept. Any other cached value is computed again on the finished copy, at once,
because a later computation would change a value that `__post_init__` caches as a snapshot.

**The first fix caused a bug.** It passed cached values to `copy.deepcopy`. A second independent test returned a module's object from a property. The step got a clone, for which `in` was false,
and stored 200 instead of 1,800. A shared table of 50,000 rows cost 288 ms a step. It also left a closure inside a container with the original.

**Cost.** A property that an initializer reads runs again for each copy, unless its value is a scalar. If the initializer changes a field after that read, the value reflects the change.

**Tests.** `test_cached_property_refers_to_the_state_that_is_stored` and `test_cached_property_keeps_shared_objects_and_snapshots`.
