# The baseline commit

`baseline` is commit `a85dfe62cb95ed514eef9d794a27cfc2941a222b`: the first version that ran the main job end to end,
before any profiling of the whole system. It already has the shared WAL, the row cache and inline shards. Later versions
are measured against it in figures-on-pebble.md.
