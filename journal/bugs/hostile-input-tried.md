# Forged messages, hostile MQTT and bad batches

These had never been tried, or were last measured long ago.

## Forged messages

The first fuzzer only rewrites what an honest node says, so it never sent the kinds of message that are rare. The second
([`every_kind.rs`](../../crates/sim/src/hostile/every_kind.rs)) makes up values of the message types themselves, so a new variant is covered as soon as it
exists. It sends them under a hub's or a depot's key, while disks are lost or copied, roots restored and depots retired. 4,000 attacks found no panic, no
growth and no lasting harm. Where the thief's hub lied only to the root, the other hub's depots had every reading counted.

It has four depots, so it cannot show what is merely slow in a large fleet. Reading found [the holes in offers](../replaced/offers-from-a-stolen-key.md) and
[the made-up homes](made-up-homes.md).

## MQTT

A false broker flooded a debug build for 7 s with each of: packets of 256 MB, JSON 130,000 deep, 65,000 items in a message, topics of 65,000 bytes,
made-up field and sensor names, extreme times, empty messages, pings and noise. Nothing panicked, the depot was never stale, and its memory peaked at 48 MB.
The slowest request to its API meanwhile took 0.2 s, or 2.6 s after messages of 43,000 records under a mapping of 256 values, which is the most that one can have.

`no_stream_panics_or_is_held_beyond_one_packet`, `no_topic_or_message_panics_or_makes_a_long_name` and `a_message_that_is_very_deep_or_wide_is_refused` keep it so.

## Bad batches

Batches of 249,000 bad items once [left 65 MB resident](../depot-daemon.md). With 4 and with 32 clients, a depot now peaked at 158 MB, and 12 s later its heap was back at
2 MB. The timer that trims the heap came after that measurement.
