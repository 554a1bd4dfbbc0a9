//! Edits inside an aggregate, which must keep its windows just if it asks the same.

use crate::catalog::catalog;
use crate::exact;

fn is_rewording(old: &str, new: &str) -> bool {
    catalog(&[old]).reword_query("0", &exact(new)).is_some()
}

#[test]
fn a_condition_may_be_rearranged_wherever_it_stands() {
    for sql in [
        "SELECT sum(CASE WHEN ? THEN elapsed ELSE 0 END) FROM readings",
        "SELECT avg(CASE WHEN value < 0 THEN 0 WHEN ? THEN value END) FROM readings",
        "SELECT count(CASE WHEN ? THEN 1 END) FROM readings",
        "SELECT mkt(CASE WHEN ? THEN value END) FROM readings",
        "SELECT avg(?) FROM readings",
        "SELECT count(*) AS n, max(2 * CASE WHEN ? THEN value ELSE 0 END) AS most FROM readings",
        "SELECT count(*) FROM readings WHERE CASE WHEN ? THEN value ELSE previous END > 3",
    ] {
        for (old, new, is_same) in [
            ("kind = 'door' AND value > 8", "value > 8 AND kind = 'door'", true),
            ("kind IN ('a', 'b') OR value > 8", "8 < value OR (kind = 'b' OR kind = 'a')", true),
            ("line = 'x' AND (kind = 'a' OR value > 8)", "line = 'x' AND kind = 'a' OR value > 8 AND line = 'x'", true),
            ("value + previous > 8 AND kind = 'a'", "kind = 'a' AND 8 < previous + value", true),
            ("kind = 'door' AND value > 8", "value > 8 OR kind = 'door'", false),
            ("value - previous > 8", "previous - value > 8", false),
            ("value + previous > 8", "8 > value + previous", false),
        ] {
            assert_eq!(is_rewording(&sql.replace('?', old), &sql.replace('?', new)), is_same, "{sql}: {old} to {new}");
        }
    }
}

#[test]
fn operands_may_be_swapped_only_where_that_changes_no_result() {
    for (operator, is_same) in [('*', true), ('+', true), ('-', false), ('/', false)] {
        let sql = |left, right| format!("SELECT sum({left} {operator} {right}) FROM readings");
        assert_eq!(is_rewording(&sql("value", "elapsed"), &sql("elapsed", "value")), is_same, "{operator}");
    }
}
