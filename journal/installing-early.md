# Installing a depot's package early

**Status.** It stands.

**Problem.** No older wire version is spoken. A depot that is upgraded before its hub is stale until the hub is, and so is one that is upgraded after. That
would need 1,500 packages to go out over cellular links in the same few minutes.

**Choice.** The package keeps the program that it replaces. `tiertrack depot` runs that as its child, on the untouched folder, until a hub takes the new handshake.

| Option | Why not |
|---|---|
| Hubs speak both versions | That is the code that was to go, and the two differ in what a report means |
| A second systemd unit that probes, and then swaps a link | Depots also run from units that `deploy` wrote, and under `up`. It would need their names, hubs and keys a second time |
| The package leaves the old process running | The next power cut starts the new one |
| **The new program runs the old** | It has the same arguments and keys |

## When to try

A refused handshake costs about 700 bytes, by estimate. Every 10 s that would be 70 bytes a second for weeks, on an uplink of about 108. Every half hour it is
nothing, but a depot would be stale for that long.

So the parent reads the child's log, which it passes on anyway. 0.2.0 and 0.3.0 both say `cannot reach NAME=HOST:PORT` when a dial fails, at most every 30 s. That text can no
longer change. The parent then tries that hub every 3 s. It is only a hint: the handshake decides, and the first three hubs are tried every half hour whatever the log says.

My first plan was to watch for the words "speaks no wire version". But the guide stops the hubs first, so the first complaint is of a refused connection, and the next comes 30 s later.

At first only the note's format said whether the switch had happened. But a depot that lost its note would then have run the old program on new segments, and that
refuses to start. So an empty file says it too.

## Measured

75 depots of 0.3.0 under load, with the package installed early at all but one, on a machine with a load of 50: from stopping the hubs, the 74 were current under the new
release after 21 s. All 440,086 readings counted once.

## Not done

`packaging/check` boots a clean Debian, and does not install an older package first. That has been [tried once](runs/release-0.4.0-trials.md#the-upgrade), by another script.
A parent that is killed outright leaves its child running, unless a service manager ends the whole group, as systemd does.
