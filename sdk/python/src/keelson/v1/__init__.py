"""The messages of the public API. sdk/python/generate.sh generates the other modules."""
