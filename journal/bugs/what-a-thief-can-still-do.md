# What a thief can still do, and why

Each of these is among the README's known issues, with a test. They were found by reading. Where a part of one has been neither tried nor shown to be impossible, its entry says so.

## Tried and undone

**A hub's key puts a depot's log ahead for good.** There are three ways, and each has a test. A bound of one minute was built for each, and run against the simulator's cases for clocks.

| The thief | The bound | What came of it |
|---|---|---|
| Welcomes the depot at a cursor that is ahead | The depot asks other hubs first, as it does beyond 25 hours | It stopped this way, and no case failed. An old copy with a slow clock would wait 10 s more. |
| Gives it a time that is ahead | A depot whose clock has been right follows no larger step | It stopped this way, and no case failed. But a depot must follow a root whose clock has been corrected, and one that has just started has no right clock to go by. |
| Gives the root a cursor that is ahead | Hubs and roots refuse it | Twenty cases with no thief failed. An honest depot that has booted with a fast clock has just such a cursor, and was stale until time caught up. |

Together they kept the log in place under all three attacks. But the third cannot be kept, and without it the others gain nothing: every honest hub repeats the root's cursor, and the depot must
follow, since coverage may not go back. So all three were undone.

*Not tried:* depots could sign their leaps, and the roots their time. That could close it for a hub's key. It is a new protocol, and hubs and depots of 0.2.0, which must be served, sign nothing.

**A hub's key draws away the depots that stand by there.** A depot was made to decline every welcome on an idle link while its own link seemed to work. The attack then failed. So did three cases with no
thief, in which a depot with a path was stale or fell behind, such as `depots_do_not_wait_on_a_hub_whose_machine_has_rebooted`. The root knows of a silent failure seconds before the depot does, and those
seconds are needed. Declining only the welcomes that no call came before is no use, since the thief can call.

*Not tried:* a root's signature on each move, fresh enough not to be replayed. It would not be enough, since a hub may also tell the root that a depot asks for it, so depots would have to sign too.
What was closed is the part that outlasted the key's revocation: [false revocations](stolen-hub-forges-revocations.md) and [false homes](made-up-homes.md).

**A hub's key uses up the traffic limit with a false word of what was spent before a restore.** That [now works only in a leader's first minute](false-minute-stops-the-network.md). Taking no such word at all
stopped it there too, but then `roots_that_are_restored_again_and_again_do_not_take_ingress_over_the_limit` failed: hubs are all that remember that minute. *Not tried:* waiting for a second hub to say the same.
It would not help a fleet with one hub up, and the flood below would remain.

## No fix is possible

**A hub's key uses up the traffic limit with a flood.** The limit is on every byte that reaches the roots. A link that overdraws its credit is closed, but those bytes have arrived by then, and so do the
handshakes of the next. The roots can slow the honest hubs, or let the limit be broken. They cannot keep both promises, and they keep the limit.

**A depot's key puts its own log ahead, and a false reading from next week outlasts a new disk.** The thief says just what a depot says that has booted six days fast beside a fast gateway. The test for the reading
is in fact that honest history. Such a depot must be heard, and its coverage may not go back. After its disk is lost, a reading that is dated within those days may be one that has counted,
sent again, and only the lost disk could tell. Taking it would count it twice. A revocation does not show which readings were the thief's, since the real depot had the same key.
A hub's key can do the same, and only signatures by depots, which were not tried, could stop that.

**A hub that alone answers moves a root days ahead.** That [looks just like a network that was off for those days](clocks-that-cannot-be-told-apart.md#no-fix-is-possible).

**Any hub can replace any depot's record in the archive.** Any hub may carry any depot, and hubs merge each other's objects and delete the originals. So each holds the store's own credentials, and a thief
uses them at the store, past any code of ours. Only the store can stop a deletion, by versioning or locking. *Not tried:* signed pieces, which would show a forgery but not prevent it.

**A hub's key names an archive in a network that has none.** One hub offers an archive, and the others have neither `--archive` nor `--no-archive`. Either the one is a thief, or it is the only hub that was
set up rightly. The roots hear the same in both cases. In the second the others must keep their depots from trimming, or readings are lost, so they do in the first. Nor may a revocation drop the archive,
since an honest hub's key can be revoked too, and what it stored is still there. Hubs with `--no-archive` take no notice, and `up` and `deploy` always give one option or the other. A hub could refuse to
start with neither, but then none with a command line of 0.2.0 would.

**A depot's key makes up sensors after a restore.** The roots have forgotten what the depot alone remembers, so a true offer and a false one look the same. Either they take its word, or honest readings are lost.
*Not tried:* the roots could sign each sensor's labels in every config, for the depot to show. That would stop both a depot's key and a hub's, but not for roots that are founded anew, or for sensors from 0.2.0.
So this is impossible only with what depots keep today.

**A revocation that the restored root had missed.** A revocation must succeed while one root is down. That root's files are then the same as if the others had stopped with it, and in that case it must take
the backup's tokens, since a restore is for when there may be no other root. So nothing can be done until it hears from another node. Hubs [now remember](restarted-hub-heeds-revoked-root.md)
revoked certificates, so those stay shut out of hubs. Tokens do not.
*Not tried:* hubs could carry revoked tokens back to the roots, which would shorten the time to that of the first hub's dial. Each knows the hash of every good token, so the roots would have to sign the list.
The catalog's history now does that. [What is left](stale-history-revives-a-token.md) has a fix to try.

**The issuer cannot be revoked.** Whatever a stolen issuer signs looks just like what the roots have signed with it, so revoking it shuts out every node that has renewed. Each would need a new certificate from the
authority's key, which is what replacing the authority is. Expiry shuts out no key because a depot that was off for longer than its certificate lasts must come back by itself, and a thief can ask in the same way.
*Not tried:* an issuer for each root, so that a revocation would shut out only those that had renewed there. A root's key can do everything until it is revoked in any case.

**A token that is sent to a depot is good at the roots.** The contract has bearer tokens, and gives `admin` and `view` tokens both places. Whoever is shown one has it, and sends the same bytes as its owner.
