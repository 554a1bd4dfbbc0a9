# A hub's address of over 300 bytes left its depots stale

**Found by** an outside test of changes to the fleet, in release 0.4.0.

**How it showed.** A bad paste in `hubs.csv` was applied. Each depot of that hub then refused every welcome, from any hub.

**Cause.** A welcome names the depot's home, and a depot takes an address of over 300 bytes for a forgery. Nothing held a fleet to that limit.

**Fix.** One constant serves both. A longer address is refused with its line, [as a slip](period-in-capitals-is-read-as-months.md). A fleet that has one already is mended by applying the right address.

**Test.** `a_folder_names_the_line_of_each_slip` tries 300 and 301 bytes.

**Cost.** None.
