# Tokens that end, for several sites, and maintenance by their staff

**Status.** It stands.

A trial of 0.5.0 by a model in the role of a user found that forty staff meant forty secrets that never ended, that a manager of two stores needed two tokens, and that only an administrator could
hold a freezer's pages while its seals were changed. This adds to [a token for one customer](scoped-tokens.md). The options below were weighed on paper, and only the chosen ones were built.

## One type for what a bearer may do

`Token` has the role, the labels and now the end. Roots hold it, configs carry it, and both judge it with the same two functions. A person's sign-in is meant to be the same value under a root's signature.

## Storing them

The catalog's history is postcard, is never rewritten, and has tokens and selectors inside it. So neither can simply gain a field.

| For several texts | |
|---|---|
| A second selector type, for tokens alone | Two types for one idea, and a maintenance by the manager of two sites needs the lists too |
| Texts joined by a separator | A stored text may have any character |
| **A map that repeats the name** | The bytes of a selector with one text each are unchanged, so there is no migration. JSON has a text or a list |

Texts are grouped by the exact name. A stored `customer=a, CUSTOMER=b` therefore still admits nothing, rather than either.
An empty list would be stored as no label, which admits everything, so it is refused before anything else is done with it.

For the end, entries keep the four old fields as `StoredToken`, and a token that 0.5.0 would misread is a new kind of entry, which that release passes over. Roots that go back then lack the token. They never have it without its end.

## The time at a depot

| Clock | |
|---|---|
| The wall clock, or log time | Either can be days ahead after a boot with no link. Staff would be locked out just when the depot's own page is all that they have |
| The roots revoke it when it ends | A depot that is cut off never hears, and each end would send every depot a config |
| The roots' time as the local list saves it | That is saved hourly and stands still while cut off, so each restart would bring a token back |
| **The roots' last time, plus the time run since, in its own file** | It can only be late. It is written once a minute while a token has yet to end, and otherwise never |

A token that has ended stays in the state and in configs until it is revoked. The rule that the last administrator cannot be revoked now counts only those that do not end.

## Maintenance

A window by a site's staff gets the token's labels added. Checking only the sensors that it holds today would have let it go on holding one that passes to another customer.
Labels that also match others' sensors, such as `unit=freezer`, are refused and not narrowed in silence. That tells the token one bit, that somebody else has such a label, which the withheld note of a shared window told it already.

An `acknowledge` token without labels still cannot add one, since it could silence the whole fleet.

Opening this to lesser tokens opened three ways to harm others, each closed as for notes: filling the 1,000 places (50 each, and 100 kept for administrators), growing the history at every hub (256 a day),
and pushing changes out of the audit log (maintenance now shares the notes' room). A fourth was found by reading: an administrator's window for `customer=acme or zeta` would have shown each the other's name.
