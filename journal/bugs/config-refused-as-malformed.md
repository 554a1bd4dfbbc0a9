# A large depot's config was refused as malformed

**How it showed.** A hub closed its link to the roots again and again, at depots of 2,500 sensors that were all alike.

**Cause.** A reader allows so much work for each byte, and a writer pads its frame to match. Only the reader was charged for monitors, measures and names that are copied from the last config, since only it makes them.
Small configs have bytes to spare, so the property test never saw it.

**Fix.** Both are charged. `so_do_those_of_large_depots_whose_sensors_are_all_alike` sends frames that have no bytes to spare, at up to 65,000 sensors.
