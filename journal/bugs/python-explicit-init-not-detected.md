# A value that a dataclass's own `__init__` generated was never stored

**Found by** an independent test of the [fix for `__post_init__`](python-post-init-values-not-stored.md). Three steps billed one invoice under three IDs.

**Cause.** `has_initializer` trusted `init=True`, but `@dataclass` keeps an `__init__` that the class defines.

**Fix.** Only a constructor that was compiled inside `__create_fn__` counts as generated. If Python renames that function, all classes take the slower, checked path.

**Cost.** Such a class has that of `__post_init__`.

**Test.** `test_step_stores_what_an_explicit_init_has_generated`.
