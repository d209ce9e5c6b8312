# A Python step did not store what `__post_init__` had changed

**Found by** an independent test of the SDKs.

**Symptom.** `__post_init__` filled a stored `null` with a generated ID, and three steps billed one invoice under three keys. One that assigned `self.charges = []` lost each acknowledged charge.

**Cause.** The constructor runs at each decoding, and the codec took its result for the stored state.

**Fix.** For a type that contains such a constructor, the codec also decodes the state without constructors. A difference counts like a missing field, so the next step that may write stores it.
Before a state is stored, it is decoded once more, and the step fails if that replaces a value other than `null`.

**Why at the write.** A refusal at the read would block migrations, and come after the acknowledgement. A migration is a fixed point, and an overwrite is not.
A field that `__post_init__` derives from others is refused too, as it already was with `init=False`.

**Cost.** Two more decodings and encodings in a step that writes such a type. Other types have none.

**Tests.** Those of `test_initializers.py` fail without the fix.
