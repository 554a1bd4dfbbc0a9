//! The store as a hub sees it: requests that are answered later, so that no disk holds up its loop.

use tiertrack_query::{Mark, Time};

use crate::{Health, Query, Store, Trace, Write};

pub type RequestId = u64;

#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    Write(Write),
    Read(Query),
    Tips,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// The write is durable.
    Written,
    Read(Trace),
    /// As from [`Store::tips`].
    Tips(Vec<(String, Mark, Time)>),
    Failed,
}

impl Store {
    /// The replies and the health of a store that could not be opened.
    pub fn fail(requests: Vec<(RequestId, Request)>, error: &std::io::Error) -> (Vec<(RequestId, Reply)>, Health) {
        let replies = requests.into_iter().map(|(id, _)| (id, Reply::Failed)).collect();
        (replies, Health { failure: Some(error.to_string()), ..Health::default() })
    }

    /// All the writes share one sync, and come before the reads. A read is answered only with what is durable.
    pub fn serve(&mut self, requests: Vec<(RequestId, Request)>) -> Vec<(RequestId, Reply)> {
        let (mut ids, mut writes, mut reads) = (Vec::new(), Vec::new(), Vec::new());
        for (id, request) in requests {
            match request {
                Request::Write(write) => {
                    ids.push(id);
                    writes.push(write);
                }
                Request::Read(query) => reads.push((id, Some(query))),
                Request::Tips => reads.push((id, None)),
            }
        }
        let written =
            self.write(writes).into_iter().map(|is_kept| if is_kept { Reply::Written } else { Reply::Failed });
        let mut replies = Vec::from_iter(ids.into_iter().zip(written));
        for (id, query) in reads {
            let reply = match query {
                None => Reply::Tips(self.tips()),
                Some(query) if self.is_proven() => Reply::Read(self.read(&query)),
                Some(_) => Reply::Failed,
            };
            replies.push((id, reply));
        }
        replies
    }
}
