# A `--page-url` with no scheme stopped every excursion from paging

**How it showed.** A tester gave a root `--page-url control.example.net`. Alertmanager refused each batch of excursions, and only `undelivered` paged.

**Cause.** The address goes into each alert's link, which Alertmanager checks. The root did not.

**Fix.** A root refuses to start with one that is not an `http` or `https` URL.

**Test.** `a_root_refuses_a_page_url_that_alertmanager_would_refuse`.
