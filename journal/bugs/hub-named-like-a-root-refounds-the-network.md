# A hub named `r1` made `up` found the network again

**Found by** an outside test of the operator's tools, in release 0.4.0. It needs no fault.

**How it showed.** A network gained a hub `r1`, for region 1. At the next `up` its root was `r2`, with an empty folder, and every note was gone. `deploy` gave a root's machine another root in the same way.

**Cause.** Roots were named afresh each time, by the first names that the fleet did not use.

**Fix.** A root keeps the name that the plan gave it. A change that would give a new hub or depot a root's name is refused, since `nodes.json` would then have two of that name.

**Tests.** `a_root_keeps_its_name_when_a_hub_is_given_the_same`, and `a_new_hub_with_a_roots_name_or_too_long_an_address_is_refused`.

**Cost.** None.
