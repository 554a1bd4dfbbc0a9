# A customer's report had the next owner's rejected value

**Found by** an outside test of records.

**How it showed.** A sensor changed hands, and its first reading after that was rejected. The former owner's report listed the value.

**Cause.** A section runs on to the next owner's first good reading, and rejections went by the section's times alone.

**Fix.** A value is also withheld if the fleet had the sensor under other labels at its time.

**Cost.** None.

**Test.** `a_customers_report_has_the_limits_of_the_time_names_what_it_leaves_out_and_none_of_the_next_owners_values`.
