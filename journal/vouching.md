# Who vouches that a state is the newest

**Status.** It stands, as amended by [vouching at every start](hubs-vouch-at-every-start.md).

It adds to [the vault](vault.md). [A later entry](hubs-vouch-at-every-start.md) replaces whom a reboot and a founding ask.

## The problem

[An outside test](runs/outside-test-of-the-vault.md) found six ways in which roots went on from a state that was not the newest, or acted on one before they could know: a vault without its last objects, an unmounted folder, an old image beside an absent vault, a revoked token, a mistaken founding, and a rehearsal.

They had one cause. The only witness was the history, and that says "there was no gap", not "the log went this far". And only one of the four ways to begin, a load, asked anybody at all.

## The decision

Each heartbeat gives the hub the state's `version`, and the hub keeps the last in the file that already had its minute of traffic. Roots that cannot be sure of their state name, in each hub's first sync, the last version that they account for. A hub that has a later one says so in one message. Calm traffic gains no byte upward.

| The roots begin with | They had asked | They now ask |
|---|---|---|
| The vault's state | Most hubs, for a gap | The same hubs, for a later version too. Meanwhile only the operator's own token works |
| Disks that may be old copies | The vault, for one second | The vault, or else most hubs |
| A founding | Nobody | The first hub |

A hub is told no version until it has been asked, and none while the roots are in doubt. Otherwise a second loss during that wait would find hubs that know of versions which no vault has, and begin a false epoch.

| Option | Outcome |
|---|---|
| Compare a hub's cursors with the state's | A hub is always ahead, since a report that it sent may never have been applied |
| The generation and number that were last acknowledged | It covers reports only, and is lost when the hub restarts |
| A version at every link, and not only the first | It would catch old images of roots with no vault too. But it is not signed, so a stolen hub key could begin an epoch at any time |
| Seal it with a secret in the state | It would end that doubt, for eight more bytes in each heartbeat and a secret in each backup. Not built. A stolen key gets one needless epoch at a restore, which it could already hold up |
| A rebooted root waits for its vault | One store could stop every page |
| Every restart waits for most hubs while the vault is away | Wider than the doubt: the rollback marker proves most disks |
| An old image begins an epoch once a hub shows it | The epoch enters the hubs' histories, and spoils a vault that had everything. It now waits for the vault, as a restore does |
| A rehearsal may take over a vault whose log has stood still for some seconds | A guess: the real roots may be restarting. It now takes over only once a hub has linked, which is a fact |
| Begin every founding's `version` at the time | The version would rise, but coverage would still go back in silence |
| Make set-up write a marker in the vault | `deploy` may have no way to the store, and "give them an empty one" must go on working |

Only set-up makes a folder now, or roots whose own state shows that they never had a vault. When the vault and a root's file are of different foundings, the earlier wins if the vault's state is itself in question.

## What we found on the way

- **An image under 16 objects old went back with the vault in reach.** Those were taken for a failed leader's unapplied tail, which is up to 8 s of a quiet network. A root on an unproven disk now proposes that tail. Loading it would have made each power cut wait for most hubs.
- **An epoch forgot that tokens were in doubt,** between a hub's proof and the reading of its revocations. And a root with no file saved the loaded history, and after a restart was its own witness.
- **A heartbeat comes only every 10 s.** We had taken it for one a beat. So the last seconds are [a limit](../docs/known-issues/limits.md). A hub keeps what it has reported until that same heartbeat, and reports it again at its first sync: in 48 simulated runs with a vault 1 to 9 s old, no coverage went back. To close the rest, each report would have to be acknowledged before it is published, at a packet each.
- **A doubt outlasted the vault's return** in 3 of 20 runs of real processes under load. The dead leader had left a tail, so the vault was loaded, and that waits for most hubs. The tail now replaces the state and stays in doubt, which the same listing ends.
- **A hub forgot the version at a reboot,** with the rest of a file that is dated by the monotonic clock. A second reader found it. Tests had only restarted the process.
- **A mistaken founding spoiled the real vault** if that was put in its place, since a leader writes before its first listing. An outside test found it. A load now passes over a later group that claims to be whole and has no state there.
- **The first hub is a trade-off, and no limit:** a second hub has the fact. It was a known issue.

## States that are saved

A snapshot waited 10 s for a comparison of the roots' states, and the vault's state 60 s, 5 s or not at all. A backup never did. A large fleet compares less often than that.

A state that is to be saved now asks the leader for a comparison, and waits with no limit. That costs one digest for each snapshot. At a stop the other roots may be gone, so that state comes from the replay of the disk, which the stop makes anyway. A lone root has nothing to compare with.
