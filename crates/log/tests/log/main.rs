//! The log, tested through its public interface against the one in memory.

mod compression;
mod copies;
mod costs;
mod crashes;
mod damage;
mod faults;
mod faulty_disk;
mod full_disk;
mod garbled;
mod guarded;
mod lines;
mod read_errors;
mod real_disk;
mod rebases;
mod recovery;
mod shuffled;
mod workload;
