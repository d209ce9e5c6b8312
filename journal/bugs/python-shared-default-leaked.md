# A shared default of a Python state carried changes into other workflows

**Found by** an independent test of the SDKs.

**Symptom.** With `default_factory=lambda: DEFAULT_FEES`, or a frozen dataclass with a list as a default, one order was billed the fees of two others, including one of a failed step.

**Cause.** The handler got the default's own object.

**Fix.** `copy_value` copies each default, a new state, and the result of a constructor with `__post_init__`, which may assign a shared object. It also covers inputs and payloads.
`decode(encode(default))` would run `__post_init__` twice. `copy.deepcopy` would keep two fields with one shared default as one list.

**Elsewhere.** TypeScript copies through JSON. Go has no defaults except those of the application's `UnmarshalJSON`.

**Cost.** One copy of each default, not measured.

**Test.** `test_step_gets_a_copy_of_each_default` fails without the fix.
