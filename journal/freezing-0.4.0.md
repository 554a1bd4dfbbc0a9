# Freezing the formats of 0.4.0

**Status.** It stands.

**Problem.** `packaging/freeze` had last been run before hubs stored anything. Its recorders expected a lost disk to lose readings, copied a file that is gone, and left out the catalog's history.
The tests of samples expected each to need a migration. The tracer of shapes stopped at the first sensor.

**Choice.** From 0.4.0 a release has one sample, of a whole network. Its tests take away what a depot and the roots have, so that the hubs' files must be read. A hub that cannot read its store just fetches it again,
so a test that only starts the network would have passed with any change of that format.

| Question | Options | Why |
|---|---|---|
| How can a hub's history be checked, which the sample's roots signed? | Commit their keys, or **keep only the authority's certificate, and trust it beside the test's own** | No private key is in the repository |
| How does a sample get a table? | Wait an hour, write 16 MiB, or **restart each hub until it has 17 journals** | It takes a minute, and the two stores then take 100 KB in place of 7 MB. It also found [a bug](bugs/journal-doubles-at-each-start.md) |
| How does the tracer get past types that check what they read? | A list of values for each such type, or **draw that type's values again whenever a pass fails** | Three numbers and two texts suit all of them, and a new type needs no entry |

serde lists an alias among an enum's variants. The tracer would so have numbered all that follow it wrongly, had it not failed on the last. The one alias was for a name that nothing stored, and is gone.

A test now compares the live types with the release's shapes. So the first change to a stored type fails, until the version has been raised.

**Not covered.** The sample has no MQTT client's files, no reading that is still pending, and no merged table. The shapes leave out a hub's journal and index, and a depot's list of excursions, which only the sample holds to their bytes.
