# Messages in the simulator

**Problem.** The simulator gave depots readings, so it never saw a message sent twice, kept or read by another mapping. Those bugs were found only on real processes, one at a time.

**Decision.** [A scene](../crates/sim/src/cases/messages/mod.rs) wraps the simulated network, and adds devices, gateways, a model broker and each depot's real `Intake` on files in memory.
Its oracle knows each message, and demands that it counts once, at the right depot and under the right labels. The runs that no node can tell are its `Excuse`s, each of which is given only to the messages that it touched.

It has seeds of its own, so that the main plans and their kept seeds are drawn as before. The price is that messages meet only the faults that a scene draws.

```sh
MESSAGE_SEEDS=0..1000 cargo test -p tiertrack-sim --lib messages::
```

The daemon's sockets and subscriptions are not in it. Tests with Mosquitto cover those.
