# What a thief can still do, and why

Each of these is among the README's known issues, with a test. None was attempted in code: the arguments below are why.

**A hub's key draws away the depots that stand by there.** When a hub dies, the root places its depots elsewhere before they have noticed, so a depot must take
a welcome that it did not ask for. Only a root's signature could tell a true one from a false one. That is a signature for each move, fresh enough not to be
replayed, checked by a depot whose clock may be wrong. And it would not be enough, since a hub may also tell the root that an absent depot asks for it. It is a new
protocol. What was closed is the part that outlasted the key's revocation: [false revocations](stolen-hub-forges-revocations.md) and [false homes](made-up-homes.md).

**A hub's key uses up the traffic limit.** The limit is on every byte that reaches the roots, and a thief can send bytes whether or not it has credit. The roots can
then slow the honest hubs, or let the limit be broken. They cannot keep both promises, and they keep the limit. Cutting such a hub off by themselves would not stop its
handshakes, and would cut off an honest hub on a bad link. The test uses a cheaper way that works once after each restore: a false word of what was spent before it.

**Any hub can replace any depot's record in the archive.** Any hub may carry any depot, and hubs merge each other's objects and delete the originals. So each needs to
write and delete everywhere, and a thief does that at the store, past any code of ours. Signed pieces would show a forgery, but are a new format that merging would have
to keep, and would not stop a deletion. Only the store can, by versioning or locking.

**Made-up sensors after a restore.** The roots have forgotten what the depot alone remembers. Either they take its word, or honest readings are lost.

**A revocation that the restored root had missed.** That root cannot tell whether the others ran on after it stopped, or stopped with it. To be sure, it would have to
refuse every token until another root has started, and a restore is for when there may be no other. Hubs [now remember](restarted-hub-heeds-revoked-root.md)
revoked certificates, so those stay shut out of hubs. Tokens do not.
Hubs could carry revoked tokens back to the roots. But each knows the hash of every good token, so that would need a secret of the roots' own to vouch for each, and a thief
who asks before the first hub has dialled would still get in. Refusing every change until most of the old roots have started would close it, and would also keep an operator
who has lost them from adding new ones.

**The issuer cannot be revoked.** Every renewed certificate rests on it, so revoking it would shut out every node that has renewed. Each would need a new certificate from the
authority's key, which is what replacing the authority is. A root's key can do everything in any case. Expiry shuts out no key because a depot that was off for
longer than its certificate lasts must come back by itself, and a thief can ask in the same way.

**A token that is sent to a depot is good at the roots.** It is a bearer token, and the API gives `admin` and `view` tokens both places. Whoever is shown one has it.
