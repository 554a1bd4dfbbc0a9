# A revoked administrator could finish an open request

**How it showed.** A request to create a token was sent a byte at a time. Its token was revoked, and 40 s later the request made a
new `admin` token.

**Cause.** The token was checked when the head of the request came, and never again.

**Fix.** Every change, invitation and acknowledgement is committed with the hash of its token, as `Command::Vetted`, and the state
judges that when it applies the command. The hash is used and not the name, since a name can be given to a new token.

**Tests.** `a_request_that_was_open_when_its_token_was_revoked_changes_nothing`,
`a_token_is_judged_when_its_change_is_applied_even_if_its_name_is_in_use_again`.

**Cost.** A new kind of command in the roots' log, and 35 bytes for each change.
