//! The generated queries in PromQL: recording rules for the hubs, and an expression for the top.
//!
//! A hub records partial aggregates that the top can merge, so a mean travels as a sum and a count. Each is split by
//! product line and unit, and shared by all the queries that need it. On the standard workload that takes far fewer
//! series than a rule per query. Names are a few letters, and values are rounded to 0.1 unless the bound is tighter.
//!
//! Queries over `latest` translate exactly. Those over `readings` cannot, since Prometheus sees only the samples that
//! it scrapes and has only sliding windows. They get the nearest thing, to be evaluated at a window's end.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};

use tiertrack_check::questions::{Aggregate, Question, Within};

/// What the exporter calls a sensor's last value, and the number of times that it went from 0 to 1.
pub const VALUE: &str = "value";
pub const OPENINGS: &str = "openings_total";
/// The sensor labels that queries filter or group by, besides `kind`.
pub const LABELS: [&str; 2] = ["product_line", "unit"];
/// The hard workload's other labels, of a sensor and of a depot.
pub const CUSTOMER: &str = "customer";
pub const OPERATOR: &str = "operator";
/// The label that the top gives to all that it gets from a hub.
const REGION: &str = "region";

#[derive(Clone, Copy, clap::Args, serde::Serialize)]
pub struct Style {
    // With `--hold`, it took Prometheus's ingress from 7.5% of raw volume to 5.9%. It was not measured alone. Off
    // because Prometheus's documents do not advise it. Turn it on to compare with Prometheus at its best. See
    // journal/prometheus.md.
    /// Prometheus: leave out counts of zero, and turn `honor_timestamps` off so that the top sees them go.
    #[arg(long)]
    pub sparse: bool,
    // With `--sparse`, it took the rows that Prometheus lacked in a storm from 85 to none. It was not measured alone.
    // Off because Prometheus's documents do not advise it. Turn it on to compare with Prometheus at its best. See
    // journal/prometheus.md.
    /// Prometheus: a hub keeps the last values of a depot that it cannot reach, as `latest` does.
    #[arg(long)]
    hold: bool,
    // The obvious translation, and no gain: it took 10.4% of raw volume, against 5.9% with shared rules. Off because
    // that would flatter tiertrack. Turn it on only to measure it again. See journal/prometheus.md.
    /// Prometheus: give each query its own rules, with its own filters and groups.
    #[arg(long)]
    per_query: bool,
}

/// A rule, but for the product lines that it must cover.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Partial {
    operator: &'static str,
    by: String,
    metric: &'static str,
    matchers: String,
    test: String,
    step: &'static str,
}

pub struct Translation {
    style: Style,
    /// Each rule's name and product lines, where None stands for all.
    partials: BTreeMap<Partial, (String, BTreeSet<Option<String>>)>,
}

/// A WHERE of the only form that is generated: comparisons joined by AND.
#[derive(Default)]
struct Filter<'a> {
    labels: BTreeMap<&'a str, &'a str>,
    test: Option<(&'a str, &'a str)>,
    /// The upper end of a BETWEEN.
    at_most: Option<&'a str>,
    /// The same for `previous`.
    was_at_most: Option<&'a str>,
    counts_openings: bool,
}

impl<'a> Filter<'a> {
    fn parse(sql: &'a str) -> Result<Filter<'a>> {
        let clause = sql.split_once(" WHERE ").and_then(|(_, rest)| rest.split(" GROUP BY ").next());
        let mut filter = Filter::default();
        for term in clause.context("there is no WHERE")?.split(" AND ") {
            match term.split(' ').collect::<Vec<_>>()[..] {
                ["previous", "=", "0"] if filter.test == Some(("==", "1")) => filter.counts_openings = true,
                ["value", "=", number] if filter.test.is_none() => filter.test = Some(("==", number)),
                ["value", ">", number] if filter.test.is_none() => filter.test = Some((">", number)),
                ["value", "BETWEEN", number] if filter.test.is_none() => filter.test = Some((">=", number)),
                [number] if matches!(filter.test, Some((">=", _))) => filter.at_most = Some(number),
                ["previous", "<=", number] if filter.test.is_some() => filter.was_at_most = Some(number),
                [label, "=", text] if ["kind", CUSTOMER, OPERATOR].contains(&label) || LABELS.contains(&label) => {
                    filter.labels.insert(label, text.trim_matches('\''));
                }
                _ => bail!("cannot translate `{term}`"),
            }
        }
        Ok(filter)
    }

    fn matchers(&self, labels: &[&str]) -> String {
        let matcher = |label| Some(format!("{label}=\"{}\",", self.labels.get(label)?));
        labels.iter().filter_map(matcher).collect()
    }
}

impl Translation {
    pub fn new(style: Style) -> Translation {
        Translation { style, partials: BTreeMap::new() }
    }

    /// Returns the expression that answers the question at the top, and notes the rules that it needs.
    pub fn add(&mut self, question: &Question) -> Result<String> {
        let filter = Filter::parse(&question.definition.sql).context(question.definition.name.clone())?;
        let columns: Vec<_> = question.group_columns.iter().map(|(column, _)| column.as_str()).collect();
        let by = columns.join(",");
        let is_fine = matches!(question.definition.within, Within::Absolute(bound) if bound < 0.1);
        let mut series = |operator| {
            self.series(operator, &filter, &columns, if is_fine && operator != "count" { "0.001" } else { "0.1" })
        };
        // A range includes both its ends, and a window only one.
        let range = question.every.map(|every| every - 1);
        Ok(match (question.aggregate, range) {
            (Aggregate::Count, Some(range)) if filter.counts_openings => {
                format!("sum by ({by}) ({0} - {0} offset {range}ms)", series("sum"))
            }
            (Aggregate::Count, Some(range)) => {
                format!("sum_over_time(sum by ({by}) ({})[{range}ms:1s])", series("count"))
            }
            (Aggregate::Max, Some(range)) => format!("max by ({by}) (max_over_time({}[{range}ms]))", series("max")),
            (Aggregate::Avg, Some(range)) => {
                let total = |series| format!("sum by ({by}) (sum_over_time({series}[{range}ms]))");
                format!("{} / {}", total(series("sum")), total(series("count")))
            }
            (aggregate, Some(_)) => bail!("cannot translate a windowed {aggregate:?}"),
            (Aggregate::Percentile(_) | Aggregate::Kinetic | Aggregate::Distinct | Aggregate::Spread, None) => {
                bail!("cannot translate {:?}", question.aggregate)
            }
            (Aggregate::Count, None) => format!("sum by ({by}) ({})", series("count")),
            (Aggregate::Sum, None) => format!("sum by ({by}) ({})", series("sum")),
            (Aggregate::Min, None) => format!("min by ({by}) ({})", series("min")),
            (Aggregate::Max, None) => format!("max by ({by}) ({})", series("max")),
            (Aggregate::Avg, None) => {
                format!("sum by ({by}) ({}) / sum by ({by}) ({})", series("sum"), series("count"))
            }
        })
    }

    /// Selects, at the top, the recorded series that a query needs.
    fn series(&mut self, operator: &'static str, filter: &Filter, columns: &[&str], step: &'static str) -> String {
        let Style { sparse, hold, per_query } = self.style;
        let values = if hold { "held_value" } else { VALUE };
        let is_plain = filter.at_most.is_none() && filter.was_at_most.is_none();
        let (operator, metric, mut test) = match filter.test {
            _ if filter.counts_openings => (operator, "held_openings", String::new()),
            Some((sign, number)) if operator == "count" && !sparse && is_plain => {
                ("sum", values, format!(" {sign} bool {number}"))
            }
            Some((sign, number)) => (operator, values, format!(" {sign} {number}")),
            None => (operator, values, String::new()),
        };
        let matchers = filter.matchers(&["kind", CUSTOMER, OPERATOR]);
        test.extend(filter.at_most.map(|most| format!(" <= {most}")));
        test.extend(filter.was_at_most.map(|most| format!(" and {metric}{{{matchers}}} offset 1s <= {most}")));
        let own: Vec<_> = columns.iter().copied().filter(|&column| column != REGION).collect();
        let shared = LABELS.iter().chain(own.iter().filter(|column| !LABELS.contains(column)));
        let shared: Vec<_> = shared.copied().collect();
        let (by, at_hub, line, at_top) = match per_query {
            true => (own.join(","), filter.matchers(&LABELS), None, String::new()),
            false => (shared.join(","), String::new(), filter.labels.get(LABELS[0]), filter.matchers(&LABELS)),
        };
        let partial = Partial { operator, by, metric, matchers: matchers + &at_hub, test, step };
        let fresh = format!("q{}", self.partials.len());
        let (name, lines) = self.partials.entry(partial).or_insert((fresh, BTreeSet::new()));
        lines.insert(line.map(|line| line.to_string()));
        format!("{name}{{{at_top}}}")
    }

    /// A hub's rules, in order of evaluation, by name. Those whose names start with `q` are to be federated.
    pub fn rules(&self) -> Vec<(String, String)> {
        // Counters are always held, or an absent depot would count as a fall in their sum.
        let held = [Some(("held_openings", OPENINGS)), self.style.hold.then_some(("held_value", VALUE))];
        let held = held.into_iter().flatten().map(|(name, metric)| (name.into(), format!("{metric} or {name}")));
        let partials =
            self.partials.iter().map(|(Partial { operator, by, metric, matchers, test, step }, (name, lines))| {
                let lines: Option<Vec<_>> = lines.iter().cloned().collect();
                let lines = lines.map(|lines| format!("{}=~\"{}\"", LABELS[0], lines.join("|"))).unwrap_or_default();
                (name.clone(), format!("round({operator} by ({by}) ({metric}{{{matchers}{lines}}}{test}), {step})"))
            });
        held.chain(partials).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tiertrack_check::fleet::Fleet;
    use tiertrack_check::questions::Definition;

    fn translate(sql: &[&str]) -> Result<(Vec<String>, Translation)> {
        let fleet = Fleet::parse("depot,hub,region\nd,h,r", "sensor,depot,kind,product_line,unit\ns,d,t,a,u")?;
        let define = |sql: &&str| Definition { name: "it".into(), sql: sql.to_string(), ..Definition::default() };
        let questions = Question::compile_all(&fleet, &sql.iter().map(define).collect::<Vec<_>>())?;
        let mut translation = Translation::new(Style { sparse: false, hold: false, per_query: false });
        let expressions = questions.iter().map(|question| translation.add(question)).collect::<Result<_>>()?;
        Ok((expressions, translation))
    }

    #[test]
    fn queries_with_one_threshold_share_a_rule_that_covers_only_their_lines() {
        let (expressions, translation) = translate(&[
            "SELECT unit, count(*) FROM latest WHERE kind = 't' AND value > 8 AND product_line = 'a' GROUP BY unit",
            "SELECT count(*) FROM latest WHERE kind = 't' AND value > 8 AND product_line = 'b' AND unit = 'u'",
        ])
        .unwrap();
        assert_eq!(
            expressions,
            [r#"sum by (unit) (q0{product_line="a",})"#, r#"sum by () (q0{product_line="b",unit="u",})"#]
        );
        let rule = r#"round(sum by (product_line,unit) (value{kind="t",product_line=~"a|b"} > bool 8), 0.1)"#;
        assert_eq!(translation.rules()[1..], [("q0".into(), rule.into())]);
    }

    #[test]
    fn what_is_not_understood_is_refused() {
        assert!(translate(&["SELECT count(*) FROM latest WHERE value > 8 OR value < 0"]).is_err());
    }
}
