# The page kept the last token's rows and pins

**Found by** a trial of the page in a browser, in release 0.4.0.

**How it showed.** After a customer's link was opened in an administrator's tab, the administrator's rows streamed on under the customer's heading. The overview had cards with the names of others' queries.

**Cause.** The stream and the store outlived their token, and pins belonged to the browser.

**Fix.** A page uses one token for as long as it is loaded, and loads afresh for another. Clearing the store would have left each view's own state, and replies that were on their way. Tokens share pins only if they see the same.

**Test.** `a_customer_who_signs_in_after_an_administrator_has_none_of_its_rows_or_pins`.
