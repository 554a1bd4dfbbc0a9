//! Hubs, placement, allowances and the budget.

use super::{Step, Steps};

pub const STEPS: Steps = &[
    // Hubs that run this release have sent nothing in that minute.
    ("Budget", Step::Drop(&["spent", "in_doubt", "on_hubs_word"])),
    ("budget_Account", Step::Drop(&["served_at", "borrowed_at"])),
    ("Credit", Step::Drop(&["most_in_hand"])),
    ("Witness", Step::Drop(&["held_up_at"])),
];
