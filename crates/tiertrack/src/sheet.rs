//! Users' text in CSV that people open in a spreadsheet. A dump, which must read back exactly, uses none of this.

use std::borrow::Cow;

/// With an apostrophe in front, if a spreadsheet would take it for a formula. A number such as `-18` stays as it is.
pub fn text(text: &str) -> Cow<'_, str> {
    let may_be_formula = text.starts_with(['\t', '\r']) || text.trim_start().starts_with(['=', '+', '-', '@']);
    if may_be_formula && !text.parse().is_ok_and(f64::is_finite) { format!("'{text}").into() } else { text.into() }
}

/// The headings of columns that users have named. One that is among the sheet's `own` gets `label_` in front.
pub fn headings<'a>(names: impl Iterator<Item = &'a str>, own: &[&str]) -> Vec<String> {
    let names = Vec::from_iter(names);
    let is_among = |all: &[&str], name: &str| all.iter().any(|it| it.eq_ignore_ascii_case(name));
    let heading = |&name: &&str| {
        let mut heading = text(name).into_owned();
        while is_among(own, name) && is_among(&names, &heading) {
            heading.insert_str(0, "label_");
        }
        heading
    };
    names.iter().map(heading).collect()
}

#[test]
fn a_formula_becomes_text_and_a_number_stays_one() {
    let given = ["=1+1", " @sum(A1)", "-2+3", "+inf", "\tx", "-18", "+2.5", "a=b", ""];
    assert_eq!(given.map(text), ["'=1+1", "' @sum(A1)", "'-2+3", "'+inf", "'\tx", "-18", "+2.5", "a=b", ""]);
}

#[test]
fn no_heading_is_the_name_of_another_column() {
    let found = headings(["Lacks", "label_lacks", "region"].into_iter(), &["lacks"]);
    assert_eq!(found, ["label_label_Lacks", "label_lacks", "region"]);
}
