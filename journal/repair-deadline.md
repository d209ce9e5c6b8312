# The rate of a repair
