# Copies send extents as they are stored
