# Reading old formats by recorded shapes

**Status.** It stands.

**Problem.** Every stored type was about to change many times, and all that 0.1.0, 0.2.0 and 0.3.0 stored had to open after each change.
postcard writes no names. 0.3.0 read 0.2.0 with a thread-local boolean and an attribute on each added field, on 134 lines in 26 files. That
can express neither a third format nor a dropped field.

**Choice.** Record each release's types once, as data. Decode old bytes by that into a value with names, rewrite it by small steps, and let serde
read the live type from it. The [reference](../docs/formats/releases.md#changing-a-stored-type) says what each change needs.

**What decided it.** The state, the commands, the note and the totals reach 186 named types. Any design with a copy of them pays for all 186 at once,
and again at each change.

## Options

| Option | Once | For each change | Why not |
|---|---|---|---|
| Frozen Rust types, and `From` for each | 186 types, and as many conversions | Edit a conversion | The live types' fields are private, across three crates. All would have to be opened to this one |
| A version number in place of the boolean | Little | An attribute | Dropped fields stay in the live types for good, and that is the code that was to go |
| Found a new network and pour the old one in, as for 0.1.0 | About 470 lines for a fraction of the state | Edit the import | It keeps only what someone thought of. That import drops alarms and most settings |
| Store JSON or CBOR from now on | | | It does nothing for what has been stored |
| serde-reflection for the shapes | | | It names a type by serde's name, which must be unique. We have `Key<Cell>` and `Key<u32>`, two `Steps`, and two each of `Page`, `Run`, `Account` and `Request`. This was judged from the shapes, and not tried |
| **Shapes as data** | 22 KB of text, and about 500 lines | A default, or one line | |

The tracer is our own for that reason. It goes by `std::any::type_name` of the visitor's value, and makes passes with random variants until none is unknown. It is built only for tests.

## Details that matter

- **One file serves two releases.** While tracing, the attribute for added fields was patched to mark them, and to print any whose default was not all
  zero bytes. None was. So 0.2.0 is 0.3.0 with the `new` fields read from a stream of zeros, and steps need know only one shape.
- **A stored field that the live type lacks is an error.** serde would skip it, and takes a missing `Option` for `None`. So renaming an optional field would
  have lost it with every test passing. The price is a line for each dropped field.
- **A missing field is not zero by itself.** That would have saved the `#[serde(default)]`, but a cursor's "never" is −1, and a wrong default should be somebody's decision.
- **Outer types' steps come first.** A step then always finds its parts as 0.3.0 stored them, whatever other steps exist, so steps on different types cannot break each other.
- **Samples are not enough.** They have no held row, staged backlog or rival process. A test makes up 2,000 values from the shapes, with every field and variant, and reads them.
- **0.1.0 still goes through live code.** Its queries must be compiled again, so it cannot be a rewrite of values. The root has `State::assemble` for it, which knows no format.

## Time and memory

A backup of 0.3.0 with a million excursions and 1.5 million settled rows is 45 MB. These are single runs on a busy machine, and ours is a debug build.

| | Seconds | Peak memory |
|---|---|---|
| 0.3.0's own `restore` | 0.8 | 345 MB |
| `migrate`, with every value decoded at once | 5.0 | 1,347 MB |
| With pages of excursions kept as bytes until they are read | 4.7 | 448 MB |

## What this cannot see

Bytes inside bytes have no shape: the ledger's packed pages, and the JSON of a query's text in a command. A change to those needs a step written by hand, and only
the samples would show that. So does a field that keeps its name and type but changes its meaning.
