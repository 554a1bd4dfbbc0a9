# Rations, and a surplus

**Problem.** [One budget](one-budget.md) served hubs in order of asking, and kept nothing back. A burst spent the minute, and
every hub's reports then waited for it to expire. Five rules softened that: spacing, borrowing, overtaking, promised grants and a cap on credit in hand.

**Choice.** What was sent in the last minute, all unspent credit and all dial buckets fit within the limit. Each hub has a *ration*,
which it may always draw. Together they pay for routine reports as often as keeps depots fresh, and are never under a third of the limit. What every minute has
left beside the rations still to come is the *surplus*. That pays for held messages, from the smallest, and then for more frequent reports. The five rules are gone.
