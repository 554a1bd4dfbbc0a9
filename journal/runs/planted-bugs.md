# Planted bugs, before release 0.4.0

The run is under way.
