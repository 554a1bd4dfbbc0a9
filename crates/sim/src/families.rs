//! Families of faults, which `--without` leaves out of the plans that seeds draw, and which the shrinker tries to do without.

use super::action::Action;
use super::plan::Plan;
use super::roster::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Family {
    /// Depots' disks that are lost, old, damaged or cloned, and depots that leave the fleet and come back.
    DepotDisks,
    /// Second machines with a depot's key.
    Clones,
    /// Hubs' disks that are lost, old, damaged, full or slow.
    HubDisks,
    /// Roots that go back to a backup.
    Restores,
    /// A vault that fails or is slow.
    VaultFaults,
    /// The worlds in which roots also start anew, which have a checker of their own. Leaving out any other family leaves these out too.
    Rewinds,
    /// Sensors that move to another depot.
    Moves,
    /// Sensors and depots that get other labels.
    Relabels,
    /// Readings that come late, early or again.
    Disorder,
    /// Readings that are posted as history, and rechecks.
    Imports,
    /// Clocks that step, or are wrong at a start.
    Clocks,
    /// Queries that are added, replaced or deleted.
    QueryEdits,
    /// The same for rules.
    RuleEdits,
    /// Sensors, depots and hubs that leave the fleet or come back.
    Retirements,
    /// Depots' disks that are full.
    FullDisks,
    /// Nodes that are killed, unplugged or paused, and leaders that stand down.
    Crashes,
    /// Links that are cut, slow or reset.
    Cuts,
}

impl Family {
    pub fn has(self, action: Action) -> bool {
        use Action::{BringBack, Damage, DamageEnd, Displace, Restore, StartCopy, Swap, Wipe};
        match self {
            Family::DepotDisks => {
                matches!(
                    action,
                    Wipe { .. }
                        | Swap { .. }
                        | Restore { .. }
                        | Damage { .. }
                        | DamageEnd { .. }
                        | BringBack { node: Node::Depot(_) }
                ) || Family::Clones.has(action)
            }
            Family::Clones => matches!(action, StartCopy { .. } | Displace { .. }),
            Family::HubDisks => matches!(action, Action::HubDisk { .. }),
            Family::Restores => matches!(action, Action::RestoreRoots | Action::LoseRoots),
            Family::VaultFaults => matches!(action, Action::SetVault { .. }),
            Family::Rewinds => false,
            Family::Moves => matches!(action, Action::MoveSensor { .. }),
            Family::Relabels => matches!(action, Action::Relabel { .. } | Action::RelabelDepot { .. }),
            Family::Disorder => matches!(action, Action::Disorder { .. } | Action::Resend { .. }),
            Family::Imports => {
                matches!(action, Action::Import { .. } | Action::CallItHistory { .. } | Action::Recheck { .. })
            }
            Family::Clocks => {
                matches!(action, Action::SetClock { .. } | Action::Reboot { .. } | Action::BootYearsOut { .. })
            }
            Family::QueryEdits => {
                matches!(
                    action,
                    Action::PutQuery { .. }
                        | Action::PutRicherQuery { .. }
                        | Action::CountThePast { .. }
                        | Action::DeleteQuery { .. }
                )
            }
            Family::RuleEdits => matches!(action, Action::PutRule { .. } | Action::DeleteRule { .. }),
            Family::Retirements => matches!(
                action,
                Action::Retire { .. } | Action::RetireSensor { .. } | BringBack { .. } | Action::BringBackSensor { .. }
            ),
            Family::FullDisks => matches!(action, Action::FillDisk { .. } | Action::FreeDisk { .. }),
            Family::Crashes => matches!(
                action,
                Action::Kill { .. }
                    | Action::Unplug { .. }
                    | Action::Pause { .. }
                    | Action::Ambush { .. }
                    | Action::Tear { .. }
                    | Action::Depose
            ),
            Family::Cuts => {
                matches!(
                    action,
                    Action::Cut { .. } | Action::Mend { .. } | Action::Reset { .. } | Action::Isolate { .. }
                )
            }
        }
    }
}

impl Plan {
    pub fn without(mut self, families: &[Family]) -> Plan {
        self.steps.retain(|step| !families.iter().any(|family| family.has(step.1)));
        self.unruly_sensors &= !families.contains(&Family::Disorder);
        self.rebuilt_at_rest.take_if(|_| families.contains(&Family::DepotDisks));
        self
    }
}
