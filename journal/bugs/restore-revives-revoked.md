# A restore revived revoked tokens, keys and used invitations

**How it showed.** After a restore from before their revocation, a leaver's token revoked the true administrator, and a stolen depot's key reported again.

**Cause.** Only the replicated state knew of revocations, and it kept no trace of a revoked token at all.

**Fix.** The state keeps the hashes of revoked tokens. Each root copies those and the revoked serials to a file in its `--tls` folder, which outlives the data, and `restore`
adds the file to the backup. A running root whose file has more than the state has the rest revoked again. That covers a restored root that was down for a revocation,
and roots that start anew. With no file, `restore` stops until it is given one, or is told to revoke every token or to trust the backup.
Invitations need no record: a restore ends all that the backup has as unused.

Hubs and depots know the revoked serials too, but the roots cannot take their word, or one stolen key could revoke every other.

**Tests.** `roots/revocations.rs`.

**Cost.** 32 bytes of state for each token ever revoked, a new kind of change, and one synced file for each revocation at each root. A restore on a new machine needs one more step, and open invitations must be made again.

**What is left.** What the restored root had missed [works until another root starts](what-a-thief-can-still-do.md), but for certificates at hubs that had heard.
With no record anywhere, certificates that were revoked since the backup work until the operator revokes them
again, as `restore` says.

**Tokens that release 0.2.0 revoked.** A tester upgraded, and then restored a backup from before such a revocation. The token worked again, since that release kept no hash of it. The
record now also has the name and time of each revocation in the audit log, and `restore` goes by those for a backup of an earlier release:
`a_backup_of_an_earlier_release_revives_no_token_that_is_known_only_by_name_to_be_revoked`.
