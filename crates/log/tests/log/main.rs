//! The log, tested through its public interface against the one in memory.

mod compression;
mod damage;
mod faults;
mod faulty_disk;
mod guarded;
mod known_issues;
mod real_disk;
mod recovery;
mod workload;
