# A stolen hub could have depots shun every honest hub

**How it showed.** A hub's key gave a depot a config that listed the honest hubs as revoked. The depot saved it, and never reported again, also
after the key was revoked. It took new certificates for all those hubs to bring it back.

**Cause.** The list is not signed, and only a hub that the depot heeds could replace it.

**Fix.** When a hub that it shuns answers a dial, the depot asks a root whether that hub is revoked, on the short connection that renewals use. The
hub can only pass that on. If it is not revoked, the root signs so with the issuer, over a number that the depot drew. The depot then heeds that hub
for 30 s, in which it is welcomed and given the true list. A hub that really is revoked gets no such word, and cannot use an old one.

Signing the list itself would have changed configs, syncs and revisions, and a thief could still have sent an old list.

The simulation's test of this issue only showed that a depot saves a false list, which it still does. Its links have no certificates, so a test with
real processes took its place.

**Tests.** `a_depot_that_a_stolen_hub_has_told_to_shun_the_honest_ones_finds_its_way_back`. In `a_depot_takes_no_tokens_from_a_revoked_hub_even_after_a_restart`
the hub is revoked, and stays shunned. `no_root_vouches_for_a_revoked_hub` asks about one.

**Cost.** A new kind of request, which a hub rations as it does renewals. A revoked hub that is left running costs each depot that dials it one more
handshake, after 5 s at first and in the end every ten minutes. Roots without an issuer cannot answer.
