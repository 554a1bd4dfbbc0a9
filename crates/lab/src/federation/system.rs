//! The two systems, behind the same three questions.

use std::collections::BTreeMap;

use anyhow::Result;

use super::prometheus::Top;
use crate::bench::client::Api;
use tiertrack_check::Ms;
use tiertrack_check::api::{Frame, Source};
use tiertrack_check::fleet::Fleet;
use tiertrack_check::questions::Question;

pub enum System {
    Prometheus(Top),
    /// The sources are read with the `small` query's answer.
    Tiertrack {
        root: Api,
        small: String,
    },
}

/// A row of an answer.
pub struct Shown {
    pub group: BTreeMap<String, String>,
    pub value: Option<f64>,
    /// Whether the row itself says that some of its sources are behind.
    pub marked: bool,
}

async fn sources(root: &Api, query: &str) -> Result<Vec<Source>> {
    Ok(frame(root, &format!("/api/v1/answers?query={query}")).await?.sources)
}

async fn frame(api: &Api, path: &str) -> Result<Frame> {
    Ok(serde_json::from_str(&api.get(path).await?)?)
}

impl System {
    /// For each depot, the time up to which the answers include it.
    pub async fn coverage(&self, fleet: &Fleet) -> Result<Vec<Option<Ms>>> {
        match self {
            System::Prometheus(top) => top.coverage().await,
            System::Tiertrack { root, small } => {
                let mut coverage = vec![None; fleet.depots.len()];
                for source in sources(root, small).await? {
                    fleet.depot(&source.depot).into_iter().for_each(|depot| coverage[depot] = source.covered_to);
                }
                Ok(coverage)
            }
        }
    }

    /// How many depots the system knows to be absent.
    pub async fn depots_down(&self) -> Result<usize> {
        match self {
            System::Prometheus(top) => top.depots_down().await,
            System::Tiertrack { root, small } => Ok(sources(root, small).await?.iter().filter(|it| it.stale).count()),
        }
    }

    /// The rows of each of the `asked` questions, now or for the window that begins at `window`.
    pub async fn rows(&self, questions: &[Question], asked: &[usize], window: Option<Ms>) -> Result<Vec<Vec<Shown>>> {
        let mut answers = Vec::new();
        match self {
            System::Prometheus(top) => {
                for &id in asked {
                    let end = window.zip(questions[id].every).map(|(start, every)| start + every);
                    answers.push(top.rows(id, end).await?);
                }
            }
            System::Tiertrack { root, .. } => {
                let from = window.map(|start| format!("from={start}&")).unwrap_or_default();
                let names: Vec<_> =
                    asked.iter().map(|&id| format!("query={}", questions[id].definition.name)).collect();
                let only = if window.is_some() { names.join("&") } else { String::new() };
                let frame = frame(root, &format!("/api/v1/answers?{from}{only}")).await?;
                for &id in asked {
                    let own = frame.answers.iter().filter(|answer| answer.query == questions[id].definition.name);
                    let rows = own.flat_map(|answer| &answer.rows).filter(|row| row.window == window).map(|row| {
                        let marked = if window.is_some() { !row.settled } else { row.stale_sources > 0 };
                        Shown { group: row.group.clone(), value: row.value, marked }
                    });
                    answers.push(rows.collect());
                }
            }
        }
        Ok(answers)
    }
}
