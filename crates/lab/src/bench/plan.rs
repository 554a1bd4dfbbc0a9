//! What a run is to do. The plan and the fleet decide every reading and every fault, so a run can be repeated.

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use tiertrack_check::{GRACE, Ms};

/// How long `nation` takes to go through its cases once.
const ROUND: Ms = 320_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scenario {
    /// Only the everyday cellular drops, which every scenario has.
    Calm,
    /// Regions are cut off, and each comes back at once with 20 minutes of readings.
    Storm,
    /// Hubs are killed.
    Reparent,
    /// Hubs' packets are dropped without a reset.
    Blackhole,
    /// A few hundred sensors jump across their thresholds.
    Thrash,
    /// Every sensor is random and every bound is zero.
    Flood,
    /// The leader of three roots is killed, and restarted with an empty disk.
    Failover,
    /// Every fault at random, with query changes, late readings, re-sends and uneven traffic.
    Chaos,
    /// Every minute, two or three of the hubs, their fallbacks, the leader and regions of depots fail within seconds.
    Cascade,
    /// A query, a token or the fleet changes every 5 s.
    Edits,
    /// What touches a whole country, in turn: new queries, a sixth of the hubs, the leader twice, and every uplink.
    /// That is done once in each 320 s.
    Nation,
}

// A record holds a variant by its place here, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Variant {
    /// storm: every depot at once, reading at the ordinary rate.
    Country,
    /// storm: every third depot at once, reading at the ordinary rate.
    Long,
    /// reparent: the hub's depots are lost with it, and one stays away until the end.
    WithDepots,
    /// blackhole, failover: the node is paused.
    Paused,
    /// blackhole: the hub is cut off from the roots only.
    FromRoots,
    /// thrash: the volatility moves to other depots every period.
    Hop,
    /// thrash: the volatility goes from one half of the fleet to the other every period.
    Flip,
    /// chaos: also power cuts, wrong clocks, restores, trimmed logs, flipped bits and cloned depots. Needs root, libfaketime and xfsprogs, on one machine.
    Harsh,
    /// blackhole: a hub falls silent every few seconds, often followed by its first fallback, while queries change.
    Barrage,
    /// storm: one depot uploads weeks of once-a-minute readings.
    History,
    /// failover: a root that does not lead is paused.
    Follower,
    /// chaos: sensors have a mix of periods, and some are relabelled and moved every 12 s. On one machine.
    Corrections,
    /// thrash: a quarter of the units, over 10,000 at Coldway, fail within one minute.
    Thaw,
    /// thrash: one sensor in 200 has an excursion every ten seconds.
    Chatter,
    /// chaos: the only faults are restarts, of every node in the order of an upgrade and then in the opposite order.
    Upgrade,
    /// flood: the bounds stay, but exact queries by sensor need several times the limit until a minute before the end.
    Overload,
    /// chaos: many depots are wiped, put back and cloned, and their gateways then send everything again.
    Resend,
    /// thrash: every unit fails within one minute.
    FullThaw,
}

#[derive(Args, Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub scenario: Scenario,
    #[arg(long)]
    pub variant: Option<Variant>,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long faults go on. The load lasts 30 s more. [default: 300; chaos 1800; storm as it needs]
    #[arg(long, value_parser = clap::value_parser!(u32).range(45..))]
    pub seconds: Option<u32>,
    /// How long a storm's cut lasts. A shorter cut than 1200 is fed faster, to buffer as many readings.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u32).range(1..))]
    pub storm_seconds: u32,
    /// How many days of readings `storm --variant history` uploads.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=100))]
    pub history_days: u32,
    /// The period of thrash's variants, in seconds.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    pub period: u32,
    /// Where queries change, this many are first added at once. After two hours of chaos, there are about 45.
    #[arg(long, default_value_t = 0)]
    #[serde(skip)]
    pub more_queries: usize,
    // The only run in which real processes meet an epoch under faults. Off because a vault is the default, and must excuse nothing. Turn
    // it on after a change to restores. See journal/epochs.md.
    /// Give the roots no vault, so that each restore of `harsh` begins an epoch.
    #[arg(long)]
    pub no_vault: bool,
}

/// Each use of the seed has its own stream, so that a change to one leaves the others as they were.
#[derive(Clone, Copy)]
pub enum Dice {
    Drops,
    Faults,
    Queries,
    Silence,
    Feeder,
    Sample,
    Harsh,
    Steps,
    Corrections,
    HubDisks,
}

/// By then after the warm-up, even the slowest sensors have read. Their first readings would pass for a part of an outage's cost.
pub const FIRST_READINGS: Ms = 90_000;

impl Plan {
    pub fn validate(&self) -> Result<()> {
        use {Scenario::*, Variant::*};
        let fits = matches!(
            (self.scenario, self.variant),
            (_, None)
                | (Storm, Some(Country | Long | History))
                | (Flood, Some(Overload))
                | (Reparent, Some(WithDepots))
                | (Blackhole, Some(Paused | FromRoots | Barrage))
                | (Failover, Some(Paused | Follower))
                | (Thrash, Some(Hop | Flip | Thaw | FullThaw | Chatter))
                | (Chaos, Some(Harsh | Upgrade | Corrections | Resend))
        );
        ensure!(fits, "that variant belongs to another scenario; see --help");
        Ok(())
    }

    /// When the last fault is lifted, counted from the start of the load.
    pub fn restore_at(&self) -> Ms {
        let default = match self.scenario {
            Scenario::Chaos => 1800,
            Scenario::Nation => (ROUND / 1000) as u32,
            // What is owed is to be paid within half an hour.
            Scenario::Storm if self.variant == Some(Variant::Long) => {
                (FIRST_READINGS / 1000) as u32 + self.storm_seconds + 100 + self.storm_seconds.min(1800)
            }
            Scenario::Storm if self.variant != Some(Variant::History) => self.storm_seconds + 100,
            Scenario::Flood if self.variant.is_some() => 420,
            _ => 300,
        };
        Ms::from(self.seconds.unwrap_or(default)) * 1000
    }

    /// When each whole round of `nation` begins. A run that is too short for one still begins it.
    pub fn rounds(&self) -> impl Iterator<Item = Ms> + use<> {
        (0..(self.restore_at() / ROUND).max(1)).map(|round| round * ROUND)
    }

    /// How long the load lasts.
    pub fn length(&self) -> Ms {
        self.restore_at() + GRACE
    }

    pub fn roots(&self) -> usize {
        if matches!(self.scenario, Scenario::Failover | Scenario::Chaos | Scenario::Cascade | Scenario::Nation) {
            3
        } else {
            1
        }
    }

    pub fn dice(&self, purpose: Dice, index: usize) -> ChaCha8Rng {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream((purpose as u64) << 32 | index as u64);
        rng
    }
}
