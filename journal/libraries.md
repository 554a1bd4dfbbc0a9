# One library for each job

**Status.** It stands.

**Problem.** The manifests showed two HTTP clients, three random generators, and two arithmetic coders of our own.

**Choice.** We keep one HTTP client, `reqwest`, and one coder, which is ours. All three random generators stay.

**What decided it.** A library's coder costs about 2 bytes more a frame, on links whose reports are 13 bytes. Changing a
generator would silently change the meaning of every seed that is pinned in a test.

## HTTP: `reqwest` stays, and `ureq` goes

Simulated sensors and the lab keep thousands of requests going, so the asynchronous client had to stay, and its blocking
interface serves the command line. The price is that `reqwest` with TLS compiles a verifier for the platform's
certificates, and panics unless it is told whose cryptography to use. So every client starts from one shared builder.
Its timeout also applies to each read of a body, which an export that searches a year of log would exceed, so streams
retry the read.

## Random numbers: all three stay

Each generator defines what some seed means.

| Generator | Decides |
|---|---|
| `rand_pcg` | Generated fleets, queries and sensors' traces |
| `rand_chacha` | The benchmarks' fault schedules. `rand` compiles it anyway |
| `fastrand` | The simulator's plans, and the log's fault tests |

The first two are generators behind one library, `rand`. `fastrand` is in the lab and in tests only. Putting its
generator behind `rand` would not do, since the two turn the same bits into different ranges. Seeds that once found bugs
are pinned in tests and quoted in this journal, and every one of them would silently become a different run. For that
reason too we stay on `rand` 0.9, though openraft brings 0.10.

## Coders: one of our own

A throwaway program gave the same random bits, with probabilities under a quarter, to both of our coders and to
`constriction` 0.5. The table gives the mean bytes in a frame.

| Bits in a frame | The wire's | The log's | `constriction`, 16-bit words | 32-bit words |
|---|---|---|---|---|
| 20, about a heartbeat | 1.6 | 4.6 | 2.3 | 4.0 |
| 250, about a depot's report | 16.1 | 19.1 | 18.2 | 17.8 |
| 1,200, about a hub's | 76.0 | 78.9 | 83.4 | 77.7 |
| 2 million, a segment | 126,125 | 126,129 | 137,391 | 126,127 |

The library writes whole words, which is what makes its small frames larger. It would be good enough for the log, but so
is the wire's coder, which we must keep anyway. With the wire's coder, the log's ten figures in
`cargo test -p tiertrack-log compression -- --nocapture` are the same to two places. We had kept two coders so that the
formats could change separately, but what changes in a format is its model and not its coder. The log's format became
version 2.
