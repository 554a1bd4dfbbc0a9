# One library for each job

**Problem.** Reading the manifests showed two HTTP clients, three random generators, and two arithmetic coders of our own.

**HTTP: `reqwest` stays, `ureq` goes.** Simulated sensors and the lab keep thousands of requests going, so the
asynchronous one had to be the survivor, and its blocking face serves the command line. The price is that `reqwest` with TLS
compiles a verifier for the platform's certificates, and panics unless it is told whose cryptography to use. So every client
starts from `client::builder`. Its timeout also applies to each read of a body, which an export that searches a year of log
would meet, so streams read again.

**Random numbers: all three stay.** Each defines what some seed means.

| Generator | Decides |
|---|---|
| `rand_pcg` | Generated fleets, queries and sensors' traces |
| `rand_chacha` | The benchmarks' fault schedules. `rand` compiles it anyway |
| `fastrand` | The simulator's plans, and the log's fault tests |

The first two are generators behind one library, `rand`. `fastrand` is in the lab and in tests only. Putting its generator
behind `rand` would not do, since the two turn the same bits into different ranges. Seeds that once found bugs are pinned in
tests and quoted in this journal, and every one of them would silently become a different run. For that reason too we
stay on `rand` 0.9, though openraft brings 0.10.

**Coders: one of our own, in `crates/range`.** A throw-away program gave the same random bits, with chances under a
quarter, to both of ours and to `constriction` 0.5. Mean bytes a frame:

| Bits in a frame | The wire's | The log's | `constriction`, 16-bit words | 32-bit words |
|---|---|---|---|---|
| 20, about a pulse | 1.6 | 4.6 | 2.3 | 4.0 |
| 250, about a depot's report | 16.1 | 19.1 | 18.2 | 17.8 |
| 1,200, about a hub's | 76.0 | 78.9 | 83.4 | 77.7 |
| 2 million, a segment | 126,125 | 126,129 | 137,391 | 126,127 |

The library writes whole words, so it costs about 2 bytes more a frame, on links whose reports are 13 bytes. It would do for
the log, but so does the wire's coder, which we must keep anyway. With that, the log's ten figures in
`cargo test -p tiertrack-log compression -- --nocapture` are the same to two places. We had kept two so that the formats could
change apart, but what changes is the models. The log's format became version 2.
