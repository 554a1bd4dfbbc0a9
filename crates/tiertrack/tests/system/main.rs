//! Tests of real processes, sockets and disks. One binary with a module for each subject, to keep linking short.

pub mod clocks;
mod common;

mod alarms;
mod archive;
mod archive_commands;
mod command_line;
mod contract;
mod control_room;
mod cookbook;
mod copies;
mod corrections;
mod demo;
mod deploy;
mod depot;
mod documents;
mod drill_down;
mod excursions;
mod fleet_changes;
mod http;
mod intruders;
mod joining;
mod large_replies;
mod late_alarms;
mod links;
mod mappings;
mod outages;
mod page_with_chromium;
mod prometheus;
mod promises;
mod releases;
mod renewal;
mod roots;
mod slow_and_faulty_sensors;
mod thieves;
mod tls;
mod up;
