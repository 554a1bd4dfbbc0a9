# What the archive assumed of S3, wrongly

**Problem.** Every test ran against rclone with keys in the environment, which hid five assumptions. A reading of the client
library found them. Each was then shown against a mock on loopback (`crates/archive/tests/archive/s3.rs`). The mock follows
Amazon's documented behaviour; none of this has been run against Amazon itself.

| Assumed | What happened | Now |
|---|---|---|
| Object Lock, which we advise, takes any write | 400 for every write, since none had a checksum | SHA-256 with each. The usual variable turns it off |
| An instance role needs no region | `us-east-1` was taken, and the redirect was an error | The bucket is asked, at the first request. Its word beats a profile's |
| Every store deletes in bulk | 501, so merged objects would pile up | One plain `DELETE` each, which is no more requests |
| People have keys in variables | `~/.aws` was ignored. Where the metadata address swallows packets, a command waited 30 s and then named that address | The profile is read. The role gets one try of 1 s, and the message says what to set |
| Every machine has root certificates | With none, no client can be built, even for `http://` | The package depends on `ca-certificates` |

**Options for profiles.** `aws-config` would also do single sign-on and assumed roles, but it brings in a second HTTP stack and
most of the SDK's runtime, and a depot's memory is mostly the program's code. So only the two files are read, and a profile that
needs more names the command that turns it into variables.

We thought of trying the role only where the firmware says Amazon. Sandboxed containers hide that, and would have lost their role.
