package sim

var _ = registerFamily(family{name: "rebuild", setUp: setUpRebuildOperator})
