# Of two probes under one JSON key, the first vanished

**Found by** an outside test of gateways, with no fault.

**How it showed.** A webhook got `{"DS18B20": {…}, "DS18B20": {…}}`. One reading was accepted. The other, a fridge at 14 °C, was neither rejected nor listed.

**Cause.** `serde_json::Value` keeps only a key's last value, so the search for unread parts never saw the first.

**Fix.** `mapping/src/repeats.rs` keeps each earlier value under a key of its own. `each` then reads both. An earlier value that gives no reading, where the last gives one, is rejected. Any other is listed as unused.

To refuse the whole message was simpler. But firmware that repeats a field which nobody reads works today, and would have lost every reading.

**Cost.** One more walk over each message.

**Tests.** `mapping/tests/repeated_keys.rs`.
