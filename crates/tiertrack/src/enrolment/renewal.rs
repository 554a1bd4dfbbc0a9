//! Every node keeps its own certificate current.
//!
//! It asks between half and two thirds of the way from the day that it got the certificate to the end, so a fleet that was
//! set up in one day does not renew in one. The key and the serial number stay, so one revocation still ends them all.

use std::time::{Duration, Instant};

use tiertrack_protocol::enrolment::{Issued, Reply};
use tiertrack_query::Time;
use tokio::time::sleep;

use super::Ask;
use crate::clock;
use crate::pki::Identity;

/// The least time between attempts. The first wait also lets a node with a wrong clock link up first.
const LEAST_PAUSE: Duration = Duration::from_secs(2);
/// How often a certificate that needs nothing is looked at, unless a fiftieth of its life is less.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Failed attempts come ever less often, up to a fiftieth of the certificate's life or this. Each costs about 3 KB.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// A node whose certificate has ended is cut off meanwhile, so it waits no longer than it would between dials.
const LONGEST_PAUSE_EXPIRED: Duration = Duration::from_secs(20);

/// Runs for ever. `ask` is also told whether the certificate has ended. `is_presented` is whether the node's links already
/// show the roots the one that it starts with.
pub async fn keep_current<F>(identity: Identity, is_presented: bool, ask: impl Fn(Ask, bool) -> F)
where
    F: Future<Output = Option<Reply>>,
{
    let mut presented = is_presented.then(|| identity.holder());
    let (mut pause, mut rest) = (Duration::ZERO, Duration::ZERO);
    // The root's time at the last renewal. A node whose clock is wrong would otherwise ask again and again.
    let mut told: Option<(Time, Instant)> = None;
    loop {
        sleep(pause.max(rest).max(LEAST_PAUSE)).await;
        if !identity.has_certificate() {
            continue;
        }
        let own_time = || clock::now().wall.to_time().max(identity.network_time().unwrap_or(0));
        let now = told.map_or_else(own_time, |(time, at)| time + at.elapsed().as_millis() as Time);
        let now = now.max(identity.network_time().filter(|_| told.is_some()).unwrap_or(0));
        let (holder, installed) = (identity.holder(), identity.installed());
        let (expires, has_expired) = (holder.expires * 1000, now >= holder.expires * 1000);

        let outcome = if now >= due_at(installed, expires, holder.serial) {
            match ask(Ask::Renew, has_expired).await {
                Some(Reply::Issued(issued)) => {
                    told = Some((issued.time, Instant::now()));
                    install(identity.clone(), *issued).await
                }
                other => Err(complaint(other)),
            }
        } else {
            Ok(())
        };
        let holder = identity.holder();
        if outcome.is_ok() && presented.as_ref() != Some(&holder) && ask(Ask::Present, false).await.is_none() {
            presented = Some(holder.clone());
        }

        if let Err(why) = &outcome {
            tracing::warn!("cannot renew this node's certificate, and will keep trying: {why}");
        }
        let longest = Duration::from_millis(((expires - installed) / 50).max(0) as u64).min(LONGEST_PAUSE);
        pause = match outcome.is_ok() && presented == Some(holder) {
            true => Duration::ZERO,
            false => (2 * pause).max(LEAST_PAUSE).min(if has_expired { LONGEST_PAUSE_EXPIRED } else { longest }),
        };
        rest = if pause.is_zero() { longest.min(LOOK_EVERY) } else { Duration::ZERO };
    }
}

fn due_at(installed: Time, expires: Time, serial: u64) -> Time {
    let life = (expires - installed).max(0);
    expires - life / 3 - life / 6000 * (serial % 1000) as Time
}

async fn install(identity: Identity, Issued { chain, time, .. }: Issued) -> Result<(), String> {
    let installed = tokio::task::spawn_blocking(move || identity.install(&chain, time)).await;
    installed.map_err(|error| error.to_string())?.map_err(|error| format!("{:#}", anyhow::Error::from(error)))
}

fn complaint(reply: Option<Reply>) -> String {
    match reply {
        Some(Reply::Refused(why) | Reply::Unavailable(why)) => why.replace(char::is_control, " "),
        _ => "the reply made no sense".into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renewals_are_spread_from_half_to_two_thirds_of_a_life() {
        assert_eq!(due_at(0, 600_000, 0), 400_000);
        assert_eq!(due_at(0, 600_000, 999), 300_100);
        assert_eq!(due_at(700_000, 600_000, 5), 600_000, "a file that was copied after its end");
    }
}
