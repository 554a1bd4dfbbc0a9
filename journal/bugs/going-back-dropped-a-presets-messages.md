# Going back to 0.4.0 left a depot with a mapping that it could not read

**Found by** an outside test of upgrades, before 0.5.0 was released.

**How it showed.** After an upgrade the fleet was applied again, for the new presets. The roots then went back to 0.4.0. The depot acknowledged and dropped every uplink.

**Cause.** [An earlier fix](going-back-loses-changes.md) let 0.4.0 read past the upgrade's entry, so it now made that change too. The entry has the preset spelled out, with keys that 0.4.0 refuses.

**Fix.** Such an entry is [marked](upgrade-made-old-changes-by-new-rules.md), so 0.4.0 stops before it and keeps the mappings that it had.

**Cost.** That change and later ones must be made again after going back.

**Test.** `a_preset_had_only_keys_that_its_depots_can_read`.
