# A Python step lost the changes that it made through a `cached_property`

**Found by** an independent test of the [copy of shared defaults](python-shared-default-leaked.md), which had caused it.

**Symptom.** `__post_init__` read an index of the state's parcels. Three steps each marked a parcel of that index and emitted a bill, and the mark was never stored.

**Cause.** `copy_value` replaced only the fields. The cached index still referred to the original elements.

**Fix.** The other attributes are copied with the same map of copies. A cached value goes through `copy.deepcopy`, which also covers tuples and other containers.
One that is callable or cannot be copied is dropped, and the property computes it again. Dropping all of them would change a value that `__post_init__` caches as a snapshot.

**Limit.** A closure inside a cached container still refers to the original.

**Cost.** One copy of each value that an initializer has cached, not measured.

**Test.** `test_cached_property_refers_to_the_state_that_is_stored`.
