# `tiertrack excursions --sensor S export` exported every sensor

The options were accepted both before and after `export`, and only those after it were used. Both now count.
`an_excursion_is_listed_as_soon_as_it_is_covered_and_pages_follow_one_another` shows it. The fix costs nothing.
